# A snapshot saw a migration's changes in the table that it rewrote, and not in others

**Found by.** Testing

**Cases.** `races/snapshot-sees-half-a-migration`

**How it showed.** A transaction moved money between two tables and rewrote one. A snapshot from before its commit later got a total of 40 that is
always 100. A table that was created, filled and given its key in one transaction showed early too.

**Cause.** The leaves of a rewritten table were marked with the time of the load, and not of the commit.

**Fix.** `check_mark` also refuses a snapshot from before the commit of the tree's creator, as [for an index](snapshot-reads-later-index.md).

**Test.** `crates/sql/tests/sessions/old_snapshots.rs`: `a_snapshot_from_within_a_migration_cannot_read_the_table_that_it_replaced`.

**Cost.** That of [snapshot-reads-later-index](snapshot-reads-later-index.md).
