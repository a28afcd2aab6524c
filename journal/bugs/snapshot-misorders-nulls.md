# An old snapshot sorted NULLs wrongly after `SET NOT NULL`

**Found by.** Testing

**Cases.** `races/snapshot-misorders-nulls`

**How it showed.** After a backfill and `SET NOT NULL`, an older snapshot's `ORDER BY cents DESC NULLS LAST LIMIT 1` returned the NULL row.

**Cause.** The planner took an index's order for the query's because the column allows no NULL, which was not yet so at the snapshot.

**Fix.** `Access::readable` hides `NOT NULL` on indexed columns from a snapshot that is older than the table's definition, and the plan holds only for
that snapshot. Never trusting `NOT NULL` was rejected, since every such query would then sort its whole table.

**Test.** `crates/sql/tests/sessions/old_snapshots.rs`: `a_snapshot_sorts_the_nulls_that_a_column_no_longer_allows`.

**Cost.** A snapshot that is older than any change of such a table plans its statements again. Not measured.
