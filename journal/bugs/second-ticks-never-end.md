# After one overtaken tick, every batch of a busy node ticks twice

**Found by:** a tester of the system's limits.

**Cases:** `peaks/second-ticks-never-end`

**How it showed:** With three replicas, one packet in a hundred was late for 2 s. A node's commits then took 49 ms in place of 24 for as long as it stayed busy. A build with timers showed all of its 92 batches ticking twice. Neither 0.8.0 nor a single storage server does this.

**Cause:** Read, and borne out by those timers. `Queue::step` in `crates/transactions/src/commit/queue.rs` calls `take` before `serve`. So a new batch's tick leaves just before the front's second tick, which is then sure to overtake it. The chain ends only when nothing is gathering.

**Fix:** Open, and not yet tried. The smallest cure is one second tick for all batches under way, sent before any new batch's. A first tick that is still out must not be taken for it, and each batch must keep its floor. Swapping the two calls only shortens the chain. Taking the highest timestamp plus one would be wrong, since no majority has counted past it.

**Test:** None in CI. The case judges a speed, on a simulated network that needs root and quiet cores.
