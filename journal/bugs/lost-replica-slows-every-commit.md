# A lost replica adds a round trip to most commits

**Found by:** a tester of the system's limits.

**Cases:** `peaks/lost-replica-slows-every-commit`

**How it showed:** At a round trip of 21 ms, a commit took 68 ms with one replica killed, and 52 to 56 ms with all three. Guarantee 10 says that nobody waits for a lost replica.

**Cause:** With two readings, a tick uses the higher, and first had to raise the other mirror to it. A slow mirror could be put far ahead to spare that, but a dead one could not, and nor could one that was catching up.

**Fix:** The other two keep a *floor* for the lost mirror, below which no tick uses its readings. That is as good as its having counted so far. A busy node's next tick also shows that the lower mirror has counted on, with no raise. [The entry](../second-ticks.md) has the argument.

**Test:** `a_dead_or_frozen_mirror_costs_no_second_round_trip`, which fails with the planted bug `lost-mirror-gets-no-floor`. `crates/storage/tests/exhaustive` checks floors through restarts and a lost disk.

**Cost:** A new request and answer, from level 4. Until `baton finalize`, a node whose ticks don't overlap pays the second round trip for a slow mirror too, which 0.9.0 spared it. In `a_slow_mirror_costs_a_tick_no_second_round_trip` that was a quarter of the ticks, so the test now raises the level first.
