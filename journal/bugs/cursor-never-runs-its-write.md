# A cursor over a query that changes rows was accepted

**Found by.** Testing.

**Cases.** `sessions/cursor-never-runs-its-write.sql`, `values/accepted_cursor_that_deletes.sql`

**How it showed.** The change was made only if the cursor was fetched, and `COMMIT` succeeded either way.

**Cause.** `DECLARE` refused writes only with `SCROLL` or `WITH HOLD`.

**Fix.** A `WITH` that changes rows gets `0A000`, as in PostgreSQL.

**Test.** sql `endings::a_cursor_may_not_change_rows`.

**Cost.** None.
