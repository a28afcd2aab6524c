# An index whose concurrent build had failed refused and skipped rows

**Found by.** Testing

**Cases.** `values/refused_rows_by_failed_index.sql`

**How it showed.** After a build failed on a bad value, that row could be neither mended nor deleted. After a unique build failed, the index refused
some duplicates, and `ON CONFLICT DO NOTHING` skipped rows by it.

**Cause.** The index stayed in the state in which writers keep it up, and they computed the entry of every old row.

**Fix.** A failed build takes its index back to the state in which writers add nothing. In an index that is not ready, an old row whose expression
fails has no entry. If the node dies during a build, the index stays in upkeep until it is dropped or rebuilt, as PostgreSQL's does after its first
pass.

**Test.** `crates/sql/tests/sessions/index_builds.rs`: `a_unique_index_whose_concurrent_build_failed_refuses_nothing` and
`the_row_that_failed_a_concurrent_build_can_be_mended_or_deleted`.

**Cost.** None.
