# Where a transaction's time goes

## The problem

At the baseline, `1acd967`, three nodes on 32 cores were no faster than PostgreSQL with 64 clients, and the profile was flat:
no function had more than 6%. So we counted instead. This is one transaction on 3 nodes of 2 threads, on an 8-core machine, with 256 clients:

| | Node, user | Node, kernel | Storage | Client | Ticks | Flushes | Blocks sent | Log bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Select-only | 14 µs | 10 µs | 2 µs | 19 µs | 0.03 | 0 | 0 | 0 |
| Uniform transfer | 84 µs | 27 µs | 11 µs | 43 µs | 0.08 | 0.04 | 1.06 | 522 |
| Ferrowing | 97 µs | 36 µs | 15 µs | 44 µs | 0.12 | 0.07 | 1.34 | 414 |

On 32 cores that would allow 190,000 transfers a second, and we got 64,000, with most threads half idle. The limit was waiting, not work: a
transaction passes through about ten threads. With 64 clients, a node's threads slept 1.5 times for each transaction. On one node, the thread with the commit
pipeline was 92% busy and the others 47%.

## Options

One build with a switch for each, in runs of 2 s on 32 cores, with pgbench, 3 nodes of 5 threads and 256 clients. Thousands a second, one run each, so
differences under a fifth are noise.

| Option | Select-only | Uniform | Ferrowing, 64 clients | tpcb-like | Inserts | Kept |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing | 222 | 63, 64 | 29 | 16 | 28 | |
| 3 threads, 8 threads | 191, 251 | 52, 70 | | | | 6 |
| Look for work for 100 µs before sleeping | 251 | 65 | | | | |
| The same, yielding between looks | 281 | 63 | 39 | 20 | 42 | Yes |
| The same for 500 µs | | | 43 | | | 200 µs |
| That for 100 µs, and no sessions on the pipeline's thread | 226 | 60 | 42 | | | Yes |
| That for 100 µs, and a tick from each worker for its own snapshots | 202 | | 39 | | | No |
| A last-in, first-out cache in front of the allocator | 275 | 71 | | | | No |
| Fat LTO | 252 | 65 | | | | No |

- **Ticks from each worker** save a thread hop, and were our first guess. They took four to six times as many ticks, and gained nothing.
  They would also need a barrier, since a queued commit could then get a lower timestamp than a snapshot. The commit is "Try a tick from each worker".
- **The allocator's cache** (same commit) and **LTO** each saved about a tenth of user time. One is unsafe code under everything, and the other makes a
  release build take five minutes.
- **Stamping on the transaction's own worker** did nothing alone on one node (47 to 50). With 12 threads and none of the sessions on the pipeline's, one node made 60, and
  63 with these stamps and looking for work as well.

Looking for work has a price, which took two more steps to contain. Yielding to a busy process loses the core for milliseconds, so a loop that has lost it
stops looking for a while. Our first threshold for that was so low that the clients' own threads tripped it, and tpcb-like fell from 11,000 to 7,600 on 8 cores.
And a lightly loaded cluster should not spin, so a loop looks only while that tends to find work. Even so, three nodes of six threads at 5,000 a second and their
clients keep about ten cores busy.

## The other steps

| Step | Why | Before | After |
| --- | --- | --- | --- |
| Inserts at an index's edge go to one node, as [errands](hot-rows.md) | The last leaf of an index on the time went round the nodes | 64,000 on 8 cores | 71,000 |
| Crowded workers take portions of a sequence | All of a node's inserts pinned one leaf | Not measured alone | |
| Filters and aggregates run inside the scan, on rows decoded in place | Handing a row on cost more than reading it | 150 ns a row | 82 ns, and less after more inlining |
| An index build reuses its buffers | Two allocations and three futures a row | 670 ns a row | 470 ns |

The last two were measured on one 8-core machine an hour apart, over which its speed drifted by up to a third.

9,000 connections seemed to take 15 s. The profile showed 79% of that time in pgbench, which stretches the password anew for each.

## Two faults that only size showed

The first load of 40 GB filled a 73 GB disk, with 40 GB of log. A checkpoint's sweep waited for a short queue of writes, and eviction, which does not wait, kept the
queue long for the whole load. A load of 9 GB had hidden this, because the log was trimmed as soon as it ended. Sweeps now get as much of the queue as eviction has.

Then a load by eight sessions stood still for 75 s. A session that wanted the last leaf stepped right behind another node's load, which made leaves faster than they could
be fetched, and so it walked all 2 GB of them. A descent now starts again from the root after eight steps.

## Against a floor

The floor is a server that is hard-wired to Ferrowing's statements, driven by the same pgbench scripts. On 16 machines one node is the
[home](hot-rows.md) of the hottest rows, and its time for each errand caps the cluster. So the goal became twice the floor on one node, and three times on three.

These are µs of the nodes' processor time for a transaction, with late checkpoints included. Each node has one thread and 10 million accounts, with 252 clients
that send pipelines, or 60 that send statement by statement. The three builds ran at the same time on one 32-core machine, three times. The old one is `867841f`.

| | Floor | Before | With the changes below | With fat LTO too | Times the floor |
| --- | --- | --- | --- | --- | --- |
| Pipelines, one node | 19 to 21 | 134, 125, 126 | 132, 120, 111 | 110, 96, 103 | 6.4, now 5.4 |
| Pipelines, three nodes | | 243, 214, 197 | 215, 191, 184 | 174, 176, 154 | 10.7, now 8.7 |
| Statements, one node | 68 to 76 | 208, 189, 214 | 196, 188, 180 | 167, 167, 158 | 2.9, now 2.3 |
| Statements, three nodes | | 414, 421, 375 | 393, 405, 366 | 357, 364, 344 | 5.8, now 5.0 |

So the goal is far off. Without LTO, the changes gained in every pair of runs, but mostly by less than the old build's own range.

### The profile

It is flat, and looks like cache misses, though the machine had no counters to prove that: hundreds of sessions take turns, so each finds its state and its blocks cold. These are shares of one node's samples, on a crowded
machine and without LTO. The second profile is of a trial build, which also compared eight bytes at a time.

| | Before | After |
| --- | --- | --- |
| The kernel | 21% | 27% |
| Allocating and freeing | 5.7 | 2.5 |
| `memmove` | 5.0 | 2.0 |
| `memcmp` | 1.6 | 1.0 |
| Searching nodes | 4.1 | 4.2 |
| Latching buckets and finding frames | 5 | 6.4 |
| The session's loop | 2.8 | 2.3 |

Most of the copies were of futures. A call to an `async fn` that is not inlined builds the whole future on the stack, and copies it twice on its way into the caller's: 2.5 KB for each
message of the protocol. That led us to try LTO.

### Each change

Builds that took turns for 2 s each told us nothing, since one build's time varied by a quarter. So one build had a switch for each change, and drew a setting every 60 ms
for 45 s under load, with 2 million accounts. Each figure compares the medians of about 60 slices with and without the change. Its standard error is 2 to 3 points, so few rows stand by themselves.

| Change | One node | Three | Kept |
| --- | --- | --- | --- |
| Each thread reuses the blocks of memory that it freed last | -5% | -2% | Yes |
| The unnamed portal and statement stay out of the hash maps | 0 | +1 | Yes. `memcmp` fell in the profile, and an earlier trial gained 4 and 2. |
| A stamp searches its leaf once, and not three times | 0 | -3 | Yes |
| A connection remembers the tables' cells, which halves a payment's descents | -1 | 0 | Yes. It also takes half of the table locks' latches off the blocks that all workers share. |
| Rows are compared eight bytes at a time | +1 | 0 | No |
| Those five together | -8 | -6 | |
| A task's state is prefetched before its poll | -5 | 0 | Yes |
| A search prefetches the keys of its next three steps | -1 | -3 | Yes. In leaves alone it gave -3 and -2. |
| A block's two ends are prefetched as it is handed out | -2 | -2 | Yes |
| Four times as many transactions start in each turn of a loop | -6 | -3 | No. Turns would be longer, other nodes wait for those, and we did not measure that. |

We had refused the allocator's cache and LTO before. The home's limit changed that, and the cache is one short file with one invariant.

| Release profile | User time, one node and three (medians of six short runs) | Build on 32 cores, without debug information |
| --- | --- | --- |
| 16 codegen units | 80 and 121 µs | 143 s, beside two other builds |
| With thin LTO | 77 and 117 | About the same |
| With thin LTO and one unit | 64 and 101 | A quarter longer, beside seven other builds |
| With fat LTO and one unit, chosen | 58 and 88 | 375 s, mostly on one core |

CI and the simulator build without LTO.

## After the split of the session

One node of one thread, with 256 pipelines on a busy machine and without LTO, had the same flat profile at `cebbda5`. The kernel took 26%. Copies took 5%, of which 1.9 points were the session's loop building its futures.
That loop itself took 2.1%, and latching and pinning blocks 5%. Nothing else had much over 1%. No change was tried, since none of those could have been told from that machine's noise.

## Four more trials

One build without LTO had a switch for each, on a quiet machine of 32 cores. Each cell has three runs of 3 or 4 s, and the books were correct.
The first two columns are µs for a transaction on nodes of one thread, with 256 clients. The others are thousands a second: three nodes of six threads with 512 clients, and 16 of one with 9,000.

| Trial | One node | Three | Three of six | Sixteen | Kept |
| --- | --- | --- | --- | --- | --- |
| None | 95, 91, 92 | 187, 196, 195 | 54, 56, 59 | 45, 52, 57 | |
| 16 transactions start in a turn, not four | 87, 82, 86 | 180, 190, 198 | 56, 54, 56 | 54, 58, 59 | On a lone node. Sixteen had seconds with a p99 of up to 2.6 s. |
| The program's code copied to huge pages | 93, 87, 89 | 184, 192, 198 | 56, 60, 60 | | No |
| Each worker's own references to the tops of trees | 94, 87, 98 | 189, 188, 195 | 55, 55, 60 | | No |
| Links within a machine write once a millisecond | | | | 54, 55, 61 | No |

Only the longer turn on one node gained more than the range without it. Paced links took the kernel's share on 16 nodes from 71 to 119 µs down to 51 to 59, and won each pair.
They would slow a cluster that is not saturated, so they need a rule for when to begin, and none was measured.

Fewer, larger steps did not help either: [posts in place of every transfer](scattering.md) lowered the ceiling. On three nodes of six threads, `memmove` has 3.4% of the samples, and no function of Baton's has 2%.
Finding and latching blocks takes under 4%, so the workers' shared latches were the wrong suspect.

In a profile of the function payment on a crowded machine, the interpreter and its frames took about an eighth. The rest is the statements' own, so that shape gains only as all transactions do.

## Fourteen more switches

The profile at `dbbcbfab` was as flat as ever. Valgrind counted these for a pipeline, with 30 clients and without LTO. It slows a node so much that timers and `ANALYZE` swamp the count of instructions, so that was of no use.

| For each transaction | One node | Three |
| --- | --- | --- |
| Searches within a block | 23 | 39 |
| Latches taken for a block | 50 | 78 |
| Allocations, with the background's | 60 | 130 |

The same code ran at rates a factor of two apart from hour to hour, far more than any remedy was expected to gain. So every process drew the same random setting of all switches ten times a second, and a regression over the slices gave each
switch's own effect. One switch did nothing, to show the noise. `ce802660` has the first trial, and `5c5c7eaf` the second, which ran the best seven again. Neither had LTO. Each had eleven set-ups of 20 to 40 s, from one node of one thread to sixteen, and the books were correct in all.

Cells have the mean change in the rate over the set-ups, in percent. The first trial's machine often lost its cores to its host, and its means have a standard error of 0.6. The second's have 0.25, and leave out the locking payment, whose own error was 3.8.

| Switch | First | Second | Kept |
| --- | --- | --- | --- |
| The one that does nothing | -0.1 | -0.2 | |
| A worker sends the replies of one pass together | +1.6 | **+3.8** | Yes |
| A busy worker writes to a server at most every 600 µs | 0.0 | +1.1 in clusters, -1.8 on a lone node | Between nodes |
| The same for 250 µs, and for 1.5 ms | +0.6, -0.6 | | No. With 1.5 ms, locking payments lost 10%. |
| All of a turn's pipelines fetch their leaves, and then all execute | -1.9 | | No |
| Every commit is stamped before its flush, by the first worker | +1.8 | +1.1 | No. It moves work to the one thread that all wait for, and a node of 12 threads lost 1%. |
| A read does not zero its buffer first | +1.3 | +0.2 | No |
| A bucket is prefetched before its latch is taken | +1.3 | +0.3 | No |
| The rest of a session's state is prefetched before its turn | +0.7 | +0.1 | No |
| No descent to look for a home while no leaf has one | +0.5 | +0.4 | No |
| A thread keeps 512 freed blocks of a size, not 32 | +0.8 | | No |
| No prefetch of keys in a tree's upper levels | +0.4 | | No |
| 20 KiB of a task are prefetched, not 6 | 0.0 | | No |
| Twice as many transactions start in a turn | -0.4 | | No |
| A batch of commits prefetches its buckets | -0.5 | | No |
| A latch that skips the bookkeeping, for calls that have no effects | -0.6 | | No |

The three switches after the stamps looked like gains in the first trial, were committed, and were taken out after the second. The best few of many noisy figures are mostly luck.

### Running a batch through each stage together

We expected the gain in the stage that fetches leaves, where cache misses could overlap. That lost. Each further stop means another poll through a dozen nested futures, and by then the other pipelines have probably evicted the leaves again.

The stage that paid was the last. A worker used to alternate between a transaction's end and the kernel's TCP code. Now its replies wait for the end of the loop's pass, and the system calls follow each other. We take the cause to be warmer caches and fewer wake-ups of the client, but had no counters to show it.

The same wait, `lull`, gathers writes between nodes. It is the rule that the paced links above had lacked: a message waits only while its worker has other work, so a node with room delays nothing.

| Second trial | Replies together: rate | Longest wait of a slice | Gathered writes: rate | Longest wait | Writes between servers for a transaction |
| --- | --- | --- | --- | --- | --- |
| One node of one thread | +3.2% | -7% | -0.2% | +1% | 0.25, now 0.21 |
| The same, statement by statement | +17.4 | -13 | -3.3 | +2 | 0.54, now 0.50 |
| One node of 12 threads | +1.3 | -12 | -1.8 | +5 | 0.09, now 0.21 |
| Three nodes of one thread | +3.5 | -4 | +1.2 | +6 | 1.36, now 0.86 |
| The same, statement by statement | +1.6 | -5 | 0.0 | +1 | 3.83, now 2.75 |
| The same as pipelines, with uniform keys | +3.5 | -4 | -0.3 | +13 | 1.12, now 0.74 |
| Three of three, statement by statement | +1.3 | +2 | -1.9 | -3 | 3.22, now 1.97 |
| The same with uniform keys | +2.1 | -7 | +1.3 | +1 | 1.58, now 0.95 |
| Three of three, locking payments | -1.4 | +3 | +0.2 | +3 | 8.93, now 7.36 |
| Three of six, with uniform keys | +1.7 | -12 | +4.4 | -5 | 3.04, now 1.91 |
| Sixteen of one | +2.7 | +2 | +2.7 | +4 | 4.75, now 3.77 |

The waits are the node's own, which end before the reply's wait begins, so they flatter the first switch. The trial also gathered writes to storage. Lone nodes lost by that, so `ad1355d4` keeps it for links between nodes, and that form was not timed by itself.

### Packets

A fifth to two fifths fewer writes are as many fewer packets, on loopback. **That has not been tried on separate machines, and may gain little there.** Their workers were half idle, and their links were already paced at 2 ms.

On sixteen nodes, 82% of the packets with data between servers went from node to node, and bare acknowledgements added 8% to those. On separate machines a node sent 26,000 to 33,000 packets a second. Its 15 paced links can account for at most 7,500, and its replies for 9,300.
Much of the rest may be acknowledgements: a client's request gets one of its own once the reply takes over 40 ms, and so does a write of several blocks. That is arithmetic, and a count by socket there should come before any further change to the lock protocol.

### Profile-guided optimization

One attempt to build and train it ran out of time, so there is no figure. A flat profile is where it should help most. But `cargo build --release` would get it only from a binary profile in the repository, which goes stale with each compiler and each version number.

## What remains

[At the release](against-earlier-releases.md#processor-time), a pipeline takes 6.1 times the floor on one node and 11 to 12 times on three, which is more than in 0.6.0.

No single function is worth a twentieth, so twice the floor needs fewer steps, and not faster ones. None of these has been built:

- A path for prepared statements by key, which finds each row once. Today a payment's leaf is visited to prefetch it, to gather, to write and to stamp, and its parameters are decoded up to three times.
- Fewer copies of a block that moves. A transfer costs about 30 µs and three hops, which is why three nodes are slower than one on one machine.
