# Who reads a dead node's log

**Problem.** No orphan can be served until every unretired log has been read, so this pass is a floor of the pause. At first the
survivors each read a share of the log after the death, sorted it, and sent every change to its block's master. That spends
nothing before a crash. But each byte is copied about a dozen times, and on three nodes a log of 34 MB took 90 ms.

**Options.**

| Option | Built in | What it costs |
| --- | --- | --- |
| Survivors share the reading after the death | up to `0419aa6` | The pass grows with the log. |
| Short checkpoints: a horizon of 1 s, and at most 8 MiB of log | `768dd0e` | Nearly every change becomes a block write. |
| One reader, after the death | `768dd0e` | As the first, on one thread. Only the names of blocks go to the masters. |
| **One reader that follows the log as it grows** | `c009c23` | Storage sends each log once more, and the reader keeps a copy in memory. |

All runs are on one 8-core virtual machine: 3 nodes with 2 threads, a 2 GiB cache and 2 million locks each, and 1,700
connections. Times are milliseconds from the kill, as the median with the worst in brackets.

| At 8,000 transactions a second | Kills | The scan ends | Survivor wait | p99 is under 20 ms again |
| --- | --- | --- | --- | --- |
| Shared reading, `0419aa6` | 3 | 115 (129) | 204 (277) | not within 2 s |
| Following, `c009c23` | 4 | 53 (106) | 134 (195) | 168 (308) |

The second commit also slowed the background replay, which accounts for part of the last column.

The three that remain were then compared at `768dd0e`, with five kills each at 6,000 transactions a second. Throughput is flat out
with 256 connections, in three alternating runs of 25 s.

| | Log to scan | The scan ends | Survivor wait | Thousands a second, with no fault |
| --- | --- | --- | --- | --- |
| One reader, after the death | 26 MB | 132 (138) | 186 (210) | 32.5, 22.7, 22.4 |
| Short checkpoints | 1.9 MB | 39 (55) | 96 (118) | 23.3, 17.9, 20.2 |
| **Following** | 23 MB | 39 (43) | 96 (111) | 25.8, 26.9, 21.2 |

Short checkpoints give the same pause as following, and had the lowest throughput in every round, by 5 to 34% against following. The cost of following
is lost in the noise between runs, which is large.

**Why the reader pulls.** The writer could push its appends, but then a new reader would lack the older ones, and a cold start
would need a second way to read logs. A reader that pulls from storage has one path, and following is only a head start on it.
Each append names its own position, so the reader can tell that it has missed none, whichever mirror answered.

**Why not send changes to their masters ahead of time?** Nobody knows who will inherit the writer's own buckets, and every join
would leave a newcomer without its buckets' changes.

**What is left.** If a node and its log's reader die together, another reads the whole log from storage. That is the
worst of the double kills in [the pauses](measured-pauses.md).
