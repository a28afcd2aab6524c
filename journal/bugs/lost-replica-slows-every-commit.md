# A lost replica adds a round trip to most commits

**Found by:** a tester of the system's limits.

**Cases:** `peaks/lost-replica-slows-every-commit`

**How it showed:** At a round trip of 21 ms, a commit took 68 ms with one replica killed, and 52 to 56 ms with all three. Guarantee 10 says that nobody waits for a lost replica.

**Cause:** Read, and not proved by a patch. With two mirrors left, `Tally::step` in `crates/storage/src/ticks.rs` must raise the lower one's clock before most ticks count.

**Fix:** Open, and not yet tried. A commit could send the raise beside its append. Snapshots and certifications would still have to wait for it, and recovery would have to raise the clock past a dead log's last commit, since the record can be stored and the raise lost.

**Test:** None in CI. The case judges a speed, on a simulated network that needs root and quiet cores.
