# A serializable read was not checked once its table had been truncated

**Found by.** Testing

**Cases.** `races/serializable-forgets-reads`, its second half

**How it showed.** One transaction read a table under a savepoint that it rolled back. The other truncated that table, and both of the skewed pair
committed.

**Cause.** The rollback gave up the table's lock, and the commit checked the old tree, which nobody changes any more.

**Fix.** A serializable transaction that gives up a table's lock notes a read of that table's schema version, which its commit checks with the rest.
That covers an index that is being dropped too, which checking the tree's owner would not.

**Test.** `crates/sql/tests/sessions/old_snapshots.rs`: `a_serializable_read_is_checked_although_its_savepoint_gave_up_the_table`.

**Cost.** Such a writer gets `40001` after any DDL on a table that it first used under a savepoint which it rolled back.
