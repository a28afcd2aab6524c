# A slow disk could evict a healthy node whose tick waited for the clock's ceiling

**Found by** a sweep of fresh seeds: the simulator's seed 2000710 at 1a87684. It was never shown on real processes.

**Cases:** none.

**How it showed.** In `slow_disks_outage`, node 2 ended its life with "its log and other requests to storage get no answer". That costs its sessions
and a recovery. No data was lost.

**Cause.** A node takes a stall for its own fault once its peers have made eight test appends meanwhile, since all logs share one queue. But unanswered
ticks count as a stall too, and a tick that reaches the clock's ceiling waits for a save of the control file, which is not in that queue. In the
seed, ticks waited for 1.1 s while the disk was fast again for new writes.

**Fix.** Each test append goes with a tick, and counts only when both are answered. Storage answers requests for the clock in order once one waits for the
ceiling, so a peer's small tick can't overtake it.

**Test.** sim `sickness::a_tick_that_waits_for_a_slow_save_of_the_ceiling_evicts_nobody`, which was an expected failure.

**Cost.** A tick that would fit below the ceiling now waits behind one that does not. A server saves a new ceiling 8 million timestamps ahead of need, so that is rare.
