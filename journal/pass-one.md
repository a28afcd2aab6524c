# Who reads a dead node's log

**Problem.** No orphan can be served until every unretired log has been read, so this pass is the floor of the pause. A short log
would bound it, but only by writing blocks faster than the disk takes them.

**Options.** Only the last was built. The others were reasoned through, and the comparison of their costs in throughput is still to do.

| Option | Cost |
| --- | --- |
| Every master reads the whole log, and keeps its own buckets | No messages, but at 16 nodes storage sends the log 15 times. |
| One survivor reads it | One thread sorts all of it, and its death needs an election. |
| A buddy indexes each log as it grows | The least work after a crash. But every byte of log crosses the network twice, all the time, and a double death needs a fallback. |
| **Each survivor reads a share of the stripes, and sends the changes to their masters** | Storage sends the log once, and all workers of all survivors sort it. Nothing is spent before a crash, and a new view just runs it again. |

The log's length is bounded too: past 64 MiB, a checkpoint stores blocks early.

**Result.** At `0506976`, with all processes on one 8-core machine and 1,000 connections, the scan ended 62 ms after the kill on 3
nodes at 6,000 transactions a second, and 60 ms after it on 16 nodes at 5,000 (medians of 4 and 3 kills). Detection and the fence
took the first 22 to 26 ms of that.
