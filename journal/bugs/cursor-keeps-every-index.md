# An open cursor keeps every index of its table from being dropped

**Found by:** the tester of `connectors`.

**Cases:** `connectors/cursor_refuses_to_drop_an_unused_index`

**How it showed:** `DROP INDEX` gets `55006` while its session has a cursor on the table that doesn't read that index.

**Cause:** DDL knows only which tables the session's cursors read. A statement has several plans, and a cursor doesn't say which of them it runs.

**Fix:** Open. Ask each running query which indexes its own plan reads or writes.

**Test:** The case, which is expected to fail.

**Cost:** None yet.
