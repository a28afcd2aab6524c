# A slow node keeps its clients, and a briefly silent one loses them

**Found by:** the benchmark on [two terabytes](../two-terabytes.md).

**How it shows:** At a fixed rate near the cluster's limit, the direct clients of a slow or newly restarted node fell up to 114 s behind. And a sound node was evicted when its network stalled.

**Cause:** A direct connection stays with its node, which leaves only if it is sick, and not if it is merely slow. A node that is silent for 250 ms looks just like a frozen one.

**Fix:** Open. The two pull in opposite directions. Evicting slower nodes takes capacity from a cluster that is near its limit. Waiting longer for a silent one lengthens every pause after a freeze by as much.

**Test:** In `crates/transactions/tests/transactions/faults.rs`, `a_slow_node_keeps_up_with_its_client_or_sends_it_away` and `a_node_outlasts_a_short_stall_of_its_network` are expected to fail.
