# An index whose build was cancelled refused and skipped rows

**Found by.** Tests of the clients and of the fixes to sessions.

**Cases.** `cancelled-build-refuses-rows`

**How it showed.** After Ctrl-C of `CREATE UNIQUE INDEX CONCURRENTLY`, `ON CONFLICT DO NOTHING` skipped rows by the invalid index.

**Cause.** The cancel still stood, and stopped [the step that withdraws the index](failed-index-refuses-rows.md) too.

**Fix.** That step forgets the cancel, which its caller reports.

**Test.** `crates/sql/tests/sessions/index_builds.rs`: `a_unique_index_whose_concurrent_build_was_cancelled_refuses_nothing`.

**Cost.** None.
