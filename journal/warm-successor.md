# A warm successor

## Problem

Once sessions were [gathered](gathering.md), the death of their host made clients wait two to three times as long as in 0.8.0. All figures here are from
32 cores, with three nodes of six threads and 2 GiB, two million accounts, and 96 connections through the proxy at 70% of their ceiling.
The host is killed 8 s into that load, and `baton up` starts it again 100 ms later.

| From the kill, in six traces of `76493723` | |
| --- | --- |
| The view without the host | 10 to 15 ms |
| The remaster and the scan of 85 to 104 MB of log, of which under 0.5 MB was unread | 16 to 22 ms |
| The killed node is back, and its buckets serve nobody | For 35 to 50 ms, from about 150 ms |
| Blocks that the successor has to have replayed | 25,000 a second at first, and still 10,000 after a second |
| The longest wait | 179 to 1,034 ms, mostly in the *second* second |

So recovery was over in 20 ms, and the long log cost nothing. The rest was a backlog that went on growing. A miss takes a request to its master, a read from storage, a question
to the log's reader, a walk along the block's changes there, and for half of the blocks one more copy of the page. A fifth to a third of all connections were waiting for blocks at any time,
and the successor made about as much as it was offered.

**The roofline.** Noticing, the view and the scan take 20 ms. A successor that then ran at the host's speed would drain that backlog in 47 ms, and nobody would wait for
much over 20 ms plus the longest wait without a fault, which is 20 to 60 ms at this load.

## Options

| Option | Verdict |
| --- | --- |
| Shared locks for the successor | Each of the host's writes would have to take one back. |
| A shorter log | The scan already takes 5 ms. Blocks would still have to be read. |
| Resume busy sessions first | The proxy does. All 96 arrive within 3 ms of each other, and cost under 2 ms. |
| Spread the orphans over all survivors | Each has to read the same blocks, and then they trade them. Not built. |
| Read ahead after the death | 500 MB can't be read in less time than the backlog takes to grow. Not built. |
| Stale copies, each checked when it is missed | It saves the page's bytes, and none of the round trips. A connection is a queue, so those set its rate. Not built. |
| **Copies that follow the log, granted a bucket at a time** | Chosen. [The rules](../docs/internals/proxy.md#the-successor) are in the manual. |

Shadows are no hints, though both are copies without a lock. A follower can read an append that the log then loses, so nobody may see a shadow until the log's end is final.

The master asks storage for the versions, and keeps the blocks from other jobs meanwhile. If the heir asked, another node could take a block, change it, store it and let it go before the offer arrived.
