# Where the time goes in 0.9.0

**The question.** Release 0.9.0 was meant to carry 60,000 transactions a second on sixteen machines with no wait over 5 s, and it doesn't. Is the time lost to recovery, to a slow few, to work, or to waiting? One machine can't say, since its nodes share their cores and have no network between them.

**The answer.** To waiting. A transaction takes 3.5 times as long as its messages alone would, on machines with a third of their cores idle. Recovery from a kill is within twice its limit.

## The set-up

Every figure here is of `bb4ed197`, built with plain `--release`. They were taken before the repairs of 0.10.0 began, and none of those is in them.

- Sixteen nodes with six threads each, and three mirrors, each on a machine of 8 cores.
- Eight client machines, each with a proxy and 1,125 connections.
- `baton bench` on 10 million accounts, all cached, with Zipf 0.9. The 2 TB of the full size were **not** loaded.
- **Each figure is of one run,** unless several are given. The machines were virtual, and their hosts took 0.4 cores from the median one, and 4 from the worst.
- A recorder on each machine sampled its cores, network and disk, and timed round trips that pass through no part of Baton.

The books were right after every run.

## The limit

A payment makes about 4.5 round trips, one after another: one to its client, 1.5 for its blocks, one for a tick and one for its append. A bare round trip took 2.4 ms on idle machines and 6.5 ms under load, which makes the limit 11 ms and 29 ms.

The *skeleton* checks that count. It is a program that sends those messages and does nothing else. It errs on the fast side, with a single storage server, blocks of 2 KB, and neither proxies nor checkpoints.

| Offered a second | Typical request | Slowest 1% | Longest | The skeleton's typical, and slowest 1% | Typical, against the skeleton |
| --- | --- | --- | --- | --- | --- |
| 3,000 | 36 ms | 166 ms | 0.3 s | 10 ms, 25 ms | 3.6 times |
| 40,000 | 98 ms | 451 ms | 2.0 s | 28 ms, 86 ms | 3.5 times |
| 60,000 | 450 ms | 4.0 s | **14 s** | 48 ms, 136 ms | 9 times |
| 40,000, through faults | | 0.7 s | 3.4 s | | |
| 60,000, through faults | | 7.4 s | **22.5 s** | | |

The rows for 40,000 and 60,000 with no fault average each second's percentiles. The faults were five kills, a freeze and the kill of a mirror, and through them 58,900 of the 60,000 were served.

Flat out, Baton made 60,200 a second with direct connections, and later 75,700 through proxies. The skeleton made 162,000. So 60,000 is about all that 0.9.0 can do, and a backlog at that rate never drains. Those waits are Baton's own: every client machine saw them, while the slowest 1% of bare round trips took 20 to 40 ms.

## The phases of a crash

The limit is about 60 ms: eight round trips of 3 ms, 8 ms to move 2 million locks, and 29 ms for the first transaction. Cells give the milliseconds after the fault by which **half, 90% and all** of the survivors were done, at 60,000 a second. For the view, the last one was not timed.

| Fault | Has the new view | Has remastered | Has scanned the dead log |
| --- | --- | --- | --- |
| One kill | 58, 63 | 72, 75, 84 | 96, 101, 103 |
| A freeze, noticed after 250 ms of silence | 221, 224 | 234, 241, 242 | 238, 243, 245 |
| The second of two kills, 50 ms apart | 129, 136 | 148, 153, 156 | 168, 175, 178 |
| The second of two kills, 2 s apart | 24, 33 | 52, 58, 67 | 76, 84, 86 |

The long tail is never over 9 ms. The last survivor was usually the one whose host had taken the most cores, so it was a slower machine, and had no more work. Replay went on in the background for 6 to 8 s at 40,000 a second, but no client has to see it end.

## What the machines did

The median machine of each kind, at 60,000 a second:

| Machine | Cores computing in Baton | Cores sending and receiving | Cores taken by the host | Cores idle | Each second |
| --- | --- | --- | --- | --- | --- |
| Node (8 cores) | 3.3 | 1.2 | 0.4 | 2.8 | It sent 118 MB in 11,000 packets. |
| Mirror (8 cores) | 2.0 | 1.6 | 1.2 | 3.0 | It received 164 MB and wrote 318 MB. Its disk was busy for 83% of the time. |
| Client (6 cores) | 1.0 | 0.9 | 0.4 | 3.9 | It sent 7,000 packets. |

A transaction has a worker for 0.7 ms. It moves 2.4 whole blocks between nodes, has a quarter of a block stored, and logs 640 bytes. The rest of its time on its node is these waits, as means in milliseconds:

| Offered a second | Its commit | Blocks | Questions to peers | A tick | Its errand | A free worker |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000 | 11 | 15 | 10 | 3 | 2 | 0 |
| 40,000 | 37 | 21 | 8 | 11 | 8 | 1 |
| 60,000 | **49** | **30** | 18 | 15 | 13 | 2 |
| 40,000, with a mirror down | **69** | 19 | 11 | 20 | 12 | 2 |

The load is uneven too. The busiest node asked 16,000 questions a second, and the median one 2,200. In 14 minutes some node was spared 23 times, and no fault explains about 40 of the 86 changes of view.

## Why the commit is slow

A trial build with timers in the commit ran flat out on a second cluster of the same shape. A batch was taken 8 ms after it opened, had its tick at 10 ms and its quorum at 16, was served at 33, and needed 13 more to flush. The gap after the quorum is a second tick, which **82% of the batches** took.

A batch must tick again if an earlier batch has got a higher timestamp. One late packet from a mirror causes that once. But the queue then sends a new batch's tick just before the repeated one, so the new batch is overtaken in its turn, and on a busy node the chain never ends.

The same build had switches, which were changed every 9 s under one load. The last 6 s of each period count. Figures are thousands a second.

| First set, in which the rate crept upwards | First round | Second round |
| --- | --- | --- |
| 0.9.0, at the start and at the end of the round | 60, 73 | 76, 82 |
| Without the quorum's questions, which is unsafe | 71 | 78 |
| Those questions are not paced | 68 | 75 |
| Ticks and appends are not paced | 67 | 77 |
| Fewer of a checkpoint's writes at once | 76 | 83 |
| Without checkpoints | 80 | 85 |
| Up to 32 batches and 16 appends at once | **38** | **43** |

Only the last row stands out from the drift: more batches make a longer chain.

| Second set | Flat out, in three rounds | Typical request at 40,000, in two |
| --- | --- | --- |
| 0.9.0 | 76, 83, 84 | 81 and 77 ms |
| One batch at a time, which nothing can overtake | 85, 89, 88 | 72 and 63 ms |
| The same, with no pacing of ticks, appends or the quorum | **92, 93, 94** | **63 and 57 ms** |

One batch at a time gains 8%, which is within 0.9.0's own range, and 15% once the pacing is gone too. A cure that lets batches overlap should do better. While the second tick lasts it hides the quorum's cost, and the disks are not yet what limits the rate. The timers of this set were lost.

## Hard traffic

| Traffic | What happened |
| --- | --- |
| One hot account, at 8,000 a second | It was served, with a typical request of 47 ms. |
| One hot account, at 30,000 | **Only 4,600 a second** were served, and waits reached 29 s. The busiest node's workers kept just 1.4 cores busy. |
| 40,000, with a slot on every table | The writers were served, but the feed moved at some 60% of their rate. `pg_current_wal_lsn()` took **73 s.** |
| 40,000, and a mirror is killed | The typical request doubled to 200 ms, for the 30 s until the mirror had caught up. |
| Statement by statement on reservable columns, at 10,000 | It was served, and the slowest 1% took 263 ms. |
| Functions, at 10,000 | It was served. After the first 10 s, the slowest 1% took 102 ms. |

## What follows

The machines wait, so it is their coordination that has to change. By expected gain:

1. Repeat the tick once for all batches under way. Readers then needn't wait for their neighbours' quorum, and the commit's messages needn't be paced.
2. Keep a hot row's rate from falling under more load, and make the feed as fast as its writers.
3. Stop sparing a slow node its buckets, unless that shows a gain on separate machines.
4. Time each hop of a block's transfer (request, order, the holder's flush, the page), and shorten the slowest. Questions and errands at the busiest homes come after that.
5. Send fewer bytes. Nine tenths of what a node sends are whole blocks, and most of what a mirror gets are checkpoints.
