# Partly open: a waiter may take a new row with the same key for its own

**Found by:** an earlier comparison with PostgreSQL (K13), and the tester of `races`.

**Cases:** `races/known-k13-key-taken-again`

**How it showed:** A child that waited for its parent's delete accepted a new parent with that key. A prepared update that was sent 20 ms before the rival's commit changed the new row.

**Cause:** Neither had a snapshot that says which row it first found.

**Fix:** The case passes. A check locks the parent as a write by key does, with a snapshot that it takes only before a wait, and fails if that parent goes. A dashing pipeline takes its snapshot at once if the holder, or the one that the head of its gate waits for, is not dashing. The case's other forms are [the long wait](long-wait-writes-another-row.md) and [the deleted child](orphan-when-child-moves.md).

Two narrower forms are open. Both give what PostgreSQL gives to a statement that arrives just after the commit, and leave no orphan.

- An insert into a table that refers to itself is checked again at its end, since a later row of its own may be the parent. That check can't tell whose the new parent is.
- A pipeline that waits under 50 ms for another pipeline still has no snapshot. Taking one would cost each wait for a hot row a tick.

**Test:** In `crates/sql/tests/sessions/rechecks/`: `a_child_that_waited_for_its_parent_does_not_take_a_new_one` and `a_prepared_write_that_waited_briefly_for_a_client_leaves_a_new_row_alone`. Expected to fail: `an_insert_that_waited_for_a_parent_in_its_own_table_does_not_take_a_new_one` and `a_prepared_write_that_waited_briefly_for_a_pipeline_leaves_a_new_row_alone`.

**Cost:** A tick when a check has to wait for its parent, or a pipeline for a client. Each check opens a statement of its own. Not measured.
