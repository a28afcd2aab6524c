# After one overtaken tick, every batch of a busy node ticks twice

**Found by:** a tester of the system's limits.

**Cases:** `peaks/second-ticks-never-end`

**How it showed:** With three replicas, one packet in a hundred was late for 2 s. A node's commits then took 49 ms in place of 24 for as long as it stayed busy. A build with timers showed all of its 92 batches ticking twice. Neither 0.8.0 nor a single storage server does this.

**Cause:** `Queue::step` took a new batch before it served the oldest. So the new batch's tick left just before the oldest's second tick, which was then sure to overtake it. The chain ended only when nothing was gathering.

**Fix:** All batches that are ticking become one, and share one second tick, which goes ahead of any new batch's. A tick also takes a higher one of its readings if the middle one would be out of order, so few are overtaken at all. `baton_second_ticks_total` counts the rest. [The entry](../second-ticks.md) has the measurements.

**Test:** `commit/exhaustive.rs` checks that an overtaking costs at most one more tick. It fails with the planted bug `second-tick-is-for-one-batch`. `ticks_that_overlap_nearly_always_rise` checks the choice of a reading.
