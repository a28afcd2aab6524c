# A migration's new index disagreed with its own snapshot

**Found by.** Testing

**Cases.** `races/migration-misreads-own-index`

**How it showed.** At repeatable read, a transaction ran DDL, another committed a write, and the first built an index. Its queries through that index
then differed from its scans. A rewrite likewise showed it the other's commit in one table only.

**Cause.** `has_current_snapshot` took a transaction that had run no query to have no snapshot, but DDL takes one too.

**Fix.** It asks the transaction whether it has a snapshot.

**Test.** `crates/sql/tests/sessions/old_snapshots.rs`: `a_snapshot_that_ddl_took_counts_for_the_migration_itself`.

**Cost.** Above read committed, such a build reads its table twice more, to compare the snapshot with the latest rows. Not measured.
