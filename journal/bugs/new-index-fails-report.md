# An index that was built at repeatable read failed a running report

**Found by.** Testing

**Cases.** `races/new-index-fails-report`

**How it showed.** A report with a snapshot between the builder's and the load got `40001`.

**Cause.** The index was published as complete since the builder's snapshot, but its leaves refused everyone from before the load.

**Fix.** The stored time now counts for the builder only. Others take the time of its commit, and older snapshots do without the index.

**Test.** `crates/sql/tests/sessions/old_snapshots.rs`: `an_index_that_is_built_at_repeatable_read_fails_no_report`.

**Cost.** That of [snapshot-reads-later-index](snapshot-reads-later-index.md).
