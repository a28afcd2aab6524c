# The cut-over set triggers as they had been at the start

**Found by:** a tester who followed up the others' leads.

**Cases:** `leads/cut-over-enables-a-disabled-trigger`, `moves/steps-leave-the-dumps-order`, and from a tester of the operator's tools `cut-over-misses-two-kinds-of-trigger`

**How it showed:** A trigger that had been disabled on both sides fired after the cut-over. One that was disabled on a single partition did too. Two other schemas were refused that a restore takes.

**Cause:** `ENABLE ALWAYS` was a step that was stored at the start, and run last, out of the dump's order.

**Fix:** The dump's statements on triggers keep their order, with plain `ENABLE`. The cut-over runs no stored step, and takes the states from the source. The comparison of schemas has them too, also for partitions and event triggers. A routine that names a constraint is made after it.

**Test:** `test_the_cut_over_leaves_triggers_as_the_source_then_has_them` in `tests/clients/test_follow_exactness.py`, and `test_a_routine_may_name_a_constraint` in `tests/clients/test_follow_obstacles.py`.

**Cost:** None known.
