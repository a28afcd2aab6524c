# A cascade deleted a one-to-one child that was newer than its snapshot

**Found by:** reading.

**Cases:** None.

**How it showed:** At repeatable read, the delete succeeded, where PostgreSQL gives `40001`.

**Cause:** Only the general path of an action compared a child with the transaction's snapshot, and the path by key did not.

**Fix:** `Statement::change` makes that test for every write of a fresh statement.

**Test:** `crates/sql/tests/sessions/rechecks/foreign_keys.rs`: `a_cascade_by_key_fails_on_a_child_that_is_newer_than_the_snapshot`.

**Cost:** None.
