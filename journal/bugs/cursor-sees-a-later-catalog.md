# A cursor showed a later catalog

**Found by.** Testing.

**Cases.** `repairs/wrong_cursor_sees_a_later_catalog.sql`

**How it showed.** A cursor over `pg_tables` missed a table that was dropped after its `DECLARE`, and showed one that was created since.

**Cause.** A statement got its listing of the catalog at its first row.

**Fix.** A cursor that reads a system table gets it when it opens.

**Test.** sql `borrowed_snapshots::a_cursor_shows_the_catalog_as_it_was_at_its_opening`.

**Cost.** A cursor over a view of the cluster, such as `pg_locks`, now reads the catalog too.
