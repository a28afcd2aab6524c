# An old snapshot found no rows in a tree that was empty at its rewrite

**Found by.** Testing

**Cases.** `races/snapshot-finds-rewritten-tree-empty`

**How it showed.** If a table or a partial index was empty when `VACUUM FULL` rewrote it, an older snapshot counted 0 rows where it had 3. `TRUNCATE`
showed it an empty table too.

**Cause.** Only the leaves that a load wrote were marked, and an empty load writes none.

**Fix.** Every tree that replaces another refuses the snapshots from before its commit, whatever it holds.

**Test.** `crates/sql/tests/sessions/old_snapshots.rs`: `a_snapshot_does_not_take_a_tree_that_was_rewritten_empty_for_its_own`, and the `TRUNCATE` in
the test before it.

**Cost.** A snapshot from before a `TRUNCATE` now gets `40001` in that table, where PostgreSQL shows it empty.
