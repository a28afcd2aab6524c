# Joiners whose UDP port was blocked stopped the cluster

**Found by:** tests of storage, as a lead. The simulator reproduced it.

**How it showed:** Two new nodes behind a firewall that passed only TCP were started beside a cluster of one. The member ended its life, and nothing served
until one of them was stopped.

**Cause:** Rule 4 counts those who ask to join. The member couldn't hear them, and took itself for a minority.

**Fix:** A member's node tries a connection to each joiner that it doesn't hear. One that answers is not cut off from it, so it is left out of the
electorate, and the log names it. That holds only while the node consents to no other node's eviction, so no eviction needs fewer votes than before. A real
partition stops the connections too, and the joiners then count again.

**Test:** `joiners_whose_heartbeats_are_blocked_do_not_stop_a_cluster_of_one`, and `joiners_that_nobody_hears_count_only_once_they_are_cut_off_altogether`, which
also restarts the member and then cuts it off.

**Cost:** Eight connections a second to each such joiner. If a partition follows, the member gives up 500 ms later than it otherwise would. While such joiners are
the majority, a member that dies still can't be evicted until it returns or they are stopped.
