# An open cursor kept every index of its table from being dropped

**Found by:** testing.

**Cases:** `connectors/cursor_refuses_to_drop_an_unused_index`

**How it showed:** `DROP INDEX` got `55006` while its session had a cursor on the table that didn't read that index.

**Cause:** DDL knew only which tables the session's cursors read. A statement has several plans, and a cursor didn't say which of them it ran.

**Fix:** A query chooses its plan as it is opened, and no longer at its first row. `DROP INDEX` asks each open query whether that plan scans the index, or its parent's. A statement that writes keeps all indexes of its tables.

**Test:** sql `scripts::cursors_and_indexes`, whose answers are PostgreSQL's, and a scene of `baton-compare answers`.

**Cost:** A cursor that is never read is planned all the same.
