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

## What remains

A block transfer costs about 30 µs of processor time and three hops, and Ferrowing needs one for each transaction. That is why three nodes are slower than one on one
machine. Plans specialised for point statements were not built: the executor's own functions are under a tenth of the profile.
