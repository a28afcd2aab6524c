# The follower wrote to a table as it had once been

**Found by:** a tester of `baton follow`. The trigger was shown by a tester who followed up the others' leads.

**Cases:** `moves/dropped-key-loses-a-row`, `leads/new-trigger-fires-twice`, and from a tester of the operator's tools `cut-over-trusts-an-old-comparison` and `cut-over-misses-the-targets-rewrite`

**How it showed:** After a unique constraint was dropped on both sides, the target kept an old row for good. After a trigger was made `ENABLE ALWAYS` on both, ten payments had 19 fees. `--finish` succeeded each time.

**Cause:** The target's table was read once for each description in the stream, but the target's DDL brings no description.

**Fix:** Each batch, and each range of the first copy, locks its tables and compares their versions with those that its statements were made for. The record keeps the target's versions too, so the cut-over compares a table that DDL has touched on either side. Rules that fire on a replica are refused like triggers.

**Test:** `test_a_key_that_was_dropped_is_not_used`, `test_a_trigger_that_comes_to_fire_on_the_target_stops_it`, `test_the_cut_over_compares_what_ddl_has_changed_on_the_target` in `tests/clients/test_follow_exactness.py`.

**Cost:** One more round trip for each batch. A table that is altered on the target during its first copy is copied again.
