# A node that was starved just after it had joined halved the cluster's rate

**Found by:** the benchmark on sixteen machines, at `16077fc6`. It was seen once.

**Cases:** None.

**How it showed:** At 60,000 a second, a restarted node began to serve, and its host then took 4 to 5 of its 8 cores. The cluster made 30,000 and 35,000 in the next two seconds, and a client waited 5.2 s.

**Cause:** Not proved. This is from each second's metrics, and from the logs.

The node had its share of the buckets, and 79 sessions, with which it took about 1,000 blocks in its first second. In the next it ended only 31 transactions, yet its heartbeats went on, so it was not evicted. The others waited for blocks and for answers, presumably those that it held or mastered. Its memory was under 240 MiB throughout, so it was not filling its cache.

It was [spared](../laggards.md) 2.4 s after it began to serve, and the rate was back within a second of that. It rose to 81,000 while the node was as starved as before, and kept its buckets. So sparing those would have come too late to help. The verdict takes at least two late probes and a second of reports, and each round of reports waits for the slow node too.

**Fix:** Open. A newcomer could get its buckets and its first sessions only once its probes have been prompt for a second. That would not cover a node that is starved later, and it lengthens every restart.

**Test:** None yet.
