# Open: a slow disk can evict a healthy node whose tick waits for the clock's ceiling

**Found by:** a sweep of fresh seeds: the simulator's seed 2000710 at 1a87684. It has not been shown on real processes.

**How it showed:** In `slow_disks_outage`, node 2 ended its life with "its log and other requests to storage get no answer". That costs its sessions
and a recovery. No checker reported lost data or a wrong answer before the run stopped.

**Cause:** A node takes a stall for its own fault once its peers have made eight test appends meanwhile, since all logs share one queue. But unanswered
ticks count as a stall too, and a tick that reaches the clock's ceiling waits for a save of the control file, which is not in that queue. In the
seed, ticks waited from 12.63 s to 13.73 s, while the disk was fast again for new writes. Node 2 left at 13.77 s, probably on its watchdog's last
reading, once its peers had lost their own symptoms. The watch on block writes and log reads is not needed for it: the story below has only a tick.

The seed's storage keeps 16 timestamps in reserve, and a shipped one 2^24, of which it starts to save more when half are left. So by the code, a real cluster
needs a save that takes over about 700 ms while the log is fast, and either 8 million timestamps used meanwhile or a mirror's clock raised past its ceiling.

**Fix:** None was built. Two were weighed, and neither was small and sure:

- Count a waiting tick only while the path to storage fails too, as for blocks. A node whose connection for ticks alone is blocked would be noticed later.
- Add a tick to the peers' test. That is not enough alone: a later tick can overtake one that waits, if it is smaller, or if a save that was already
  under way makes room. Storage would also have to answer ticks in order at the ceiling. This looks like the better fix.

**Test:** `a_tick_that_waits_for_a_slow_save_of_the_ceiling_evicts_nobody` in `crates/sim/tests/stories/sickness.rs`, which is expected to fail.
With a tick that fits below the ceiling, the same story evicts nobody.
