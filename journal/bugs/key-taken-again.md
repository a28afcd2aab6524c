# Open: a brief waiter may take a new row with the same key for its own

**Found by:** an earlier comparison with PostgreSQL (K13), and the tester of `races`.

**Cases:** `races/known-k13-key-taken-again`

**How it showed:** A child that waited for its parent's delete accepted a new parent with that key. A prepared update that was sent 20 ms before the rival's commit changed the new row.

**Cause:** Neither has a snapshot that says which row it first found.

**Fix:** Two of the case's four forms are fixed: [the long wait](long-wait-writes-another-row.md), and [the deleted child](orphan-when-child-moves.md). The case still fails on those above. The parent's form was not attempted. The update is a lone statement, which dashes without gathering, and so takes its snapshot only after 50 ms: it changed the new row after 45 ms, and not after 70. A fix must learn whether the row's holder is dashing before it waits. Both give what PostgreSQL gives to a statement that arrives just after the commit, and leave no orphan.

**Test:** `crates/sql/tests/sessions/rechecks/foreign_keys.rs`: `above_read_committed_a_child_that_moves_or_goes_during_a_wait_fails_the_delete`. `a_child_that_waited_for_its_parent_does_not_take_a_new_one` there is expected to fail.

**Cost:** None.
