# A waiter took a new row with the same key for its own

**Found by:** an earlier comparison with PostgreSQL, and testing.

**Cases:** `races/known-k13-key-taken-again`

**How it showed:** A child that waited for its parent's delete accepted a new parent with that key. A prepared update that was sent 20 ms before the rival's commit changed the new row.

**Cause:** Neither had a snapshot that says which row it first found.

**Fix:** A check locks the parent as a write by key does, with a snapshot that it takes only before a wait, and fails if that parent goes. The case's other forms are [the long wait](long-wait-writes-another-row.md) and [the deleted child](orphan-when-child-moves.md). Two narrower forms stayed open in 0.3.0, and are fixed too:

- An insert into a table that refers to itself was checked again at its end, since a later row of its own may be the parent, and that check could not tell whose the new parent was. Every check now passes over a locked parent, and waits for it at its statement's end, as in PostgreSQL.
- A pipeline that waited under 50 ms for another pipeline had no snapshot, which would have cost each wait for a hot row a tick. A write by key now takes a mark from the cell and from the last timestamp that its node has heard of (`row/identity.rs`), which costs none. It takes a snapshot only if the row has an unstamped insert or delete, or its leaf takes over 5 ms to come. At first the mark held the horizon only until the row moved, so a long wait at its next key could end in `40001`: `a_write_by_key_keeps_its_rows_trail_through_a_long_wait_at_another_key` shows that.

The first fix also failed a long load at once if its parent was replaced while it ran, where PostgreSQL checks at the end and finds the new one. Tests of the drivers found that (`load-fails-for-a-replaced-parent`), and waiting at the end fixes it too.

A pipeline fetches its leaves before its first statement begins, and a check its parent's leaf before its statement ends, so those waits count as a later arrival.

**Test:** In `crates/sql/tests/sessions/rechecks/`: `a_child_that_waited_for_its_parent_does_not_take_a_new_one`, `an_insert_that_waited_for_a_parent_in_its_own_table_does_not_take_a_new_one`, `a_pipeline_that_waited_briefly_for_a_pipeline_does_not_take_a_new_parent`, `a_statement_that_outlasts_its_parents_replacement_takes_the_new_one`, and the tests whose names begin with `a_prepared_write_that_waited_briefly`.

**Cost:** A tick when a check has to wait for its parent. Each check opens a statement of its own. A write by key that waits parses its cell once more and notes its mark under the commit queue's mutex, and saves the tick that it spent behind a client. Not measured.
