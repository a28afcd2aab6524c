# Open: a node's stuck worker can delay another node's writer twice

**Found by:** `sickness::a_node_that_cannot_work_costs_the_others_under_a_second_once`, on five nodes. Its own seed passes, but 3 of the seeds from 0 to 79 failed at fe6e0b84.

**Cases:** None.

**How it shows:** One writer waits 115 to 131 ms, and then about 400 ms, where the test allows one wait of over 100 ms. Both lie within the same second, and the longest wait is no longer for it.

**Cause:** The stuck worker reads some of its node's links. Pipelines that have asked for a leaf on one of those keep their other leaves for 64 ms each, one after another. A writer whose own link works waits for them all, gets through, and later meets the stuck worker itself.

**Fix:** Open. A keeper would have to tell a silent master from a long queue, in which it must keep its leaves.

| Option | Why not |
| --- | --- |
| Keep a leaf for only 16 ms | [Sixteen machines collapsed](../placement.md). |
| Give way after 8 ms once a member has sent nothing for 64 ms | Built, and dropped. It mended two of those three seeds, and 51 more passed. But the node's other workers still write to a link that nobody reads, and their gossip hides the silence. |
| Probe the links while a keeper holds someone up | Not built. An echo must come within about 20 ms to be of use, which it often doesn't in an overloaded cluster. That would be the first option again, just where it fails. |
| Go by the symptom in the heartbeats | It comes after 125 ms at the soonest. |
| Have each message say how many its sender has read | Not built, since it changes the links' format. With the second option, this should be exact. |

**Test:** `sickness::a_stuck_worker_does_so_whenever_it_strikes` has the same story and limits, and is expected to fail. It tries up to 200 seeds, so that no change of timing hides the bug.
