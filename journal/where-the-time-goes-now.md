# Where the time goes after the cures

**The question.** What do the cures of [the commit](second-ticks.md), [hot rows](hot-rows-under-overload.md), [the feed](a-feed-that-keeps-up.md), [placement](laggards.md) and [the blocks' chain](the-blocks-chain.md) gain together on sixteen machines, and what is in the way now?

**The answer.** A payment takes about half as long as in 0.9.0, and under twice the skeleton's time. The highest rate rose by a sixth, where the aim was a half. Blocks are now the largest wait, and flat out the workers are two thirds busy.

## The set-up

It is that of [the first table](where-the-time-goes.md), with caches of 8 GiB, and all clients behind proxies. Each round made a new database, and ran the loads below in turn. The books were right after every round.

Rounds of 0.9.0 (`bb4ed197`) alternated with rounds of `16077fc6`, a trial merge of the five cures that is not in main's history. A last round had the code of `d5befba5`, which adds cheaper posts and other bugs' fixes.
0.9.0 was a plain `--release` build. The others were too, but incremental and in 256 units, so **they were not built quite alike.** That should only slow them.

The machines were quieter than the first table's, with a bare round trip of 3 to 4 ms, and so 0.9.0 did far better than it did there. Their hosts still took up to 4 cores from one machine or another, most in the middle rounds. The first 5 s of a load don't count, or 10 s with faults.

## Against the limit, and against 0.9.0

The limit is 4.5 round trips, or 18 ms at their mean of 4 ms. The skeleton ran just after each load of 40,000. Cells have each round in order.

| | 0.9.0 | `16077fc6` | `d5befba5` | Aim |
| --- | --- | --- | --- | --- |
| Offered 40,000 for 15 s: p50, ms | 75, 100, 79 | 38, 48, 50 | 42 | |
| The skeleton's p50 | 28, 47, 27 | 25, 29, 34 | 39 | |
| Their ratio | 2.6, 2.1, 2.9 | **1.6, 1.6, 1.5** | 1.1 | 2: met |
| Baton's p99, ms | 524, 502, 329 | 154, 291, 397 | 254 | |
| Flat out for 13 s, thousands a second | 90, 72, 91 | **108, 101, 85** | 99 | 1.5 times: **missed** |
| 60,000 for 90 s through five kills, a freeze and a mirror's kill: p50, ms | 112, 167, 108 | 46, 59, 61 | 52 | |
| Its p99, s | 1.04, 1.86, 0.75 | 0.25, 1.46, 0.46 | 0.27 | 0.3: in two of four |
| Its longest wait, s | 3.5, 6.2, 3.2 | 1.7, **5.2**, 2.3 | 1.8 | 5: **missed once** |
| 40,000, p50 before a mirror's kill / while it is down / as it catches up | 62/65/67, 57/49/46, 47/45/44 | 32/31/35, 38/40/40, 37/36/36 | Not run | 1.2 times: met |
| `--hot-account`, offered 30,000: thousands served | 12.5, 10.3, 10.8 | 23.0, 21.6, 16.9 | 19.2 | All: **missed** |
| 60,000 with a slot on all tables: its longest lag, s | Not run | 1.7, **9.6**, **21** | Not run | 2: **in one of three** |

- The gain flat out is a sixth in the means, and is within 0.9.0's own range, so it is not shown.
- 0.9.0 lost nothing by a mirror's kill here, so these machines can't show that cure's gain. It is also much faster late in a round than early, probably as fewer of its batches then tick twice.
- The slot's second run had an eviction, and its third a kill and a freeze.
- Offered 15,000, the hot account served them all, with one wait of 4.7 s.

## What each cure gains by itself

Each was built on `3ea2afb2`, and ran once on an earlier cluster. There, builds with only trial knobs had a p50 of about 60 ms at 40,000, and made 90,000 flat out. Stretches of one load differ by a fifth.

| Alone | Result |
| --- | --- |
| The commit | A p50 of 46 and 52 ms, and 120,000 flat out |
| Additions that overflow their cell | The hot account served all of 30,000, with a p50 of 90 ms. |
| The feed | Its longest lag was 1.8 s at 40,000, and 2.6 s at 60,000. |
| Reads that fetch once, and spaced writes of blocks | Fewer fetches and a faster journal, but nothing beyond the noise in the p50 |
| No sparing of buckets | Nothing beyond the noise, on a third cluster, and fewer views |

So the commit is nearly all of the gain in the p50. The commit alone made more flat out than all together did later, and so did the hot account. The machines differed, and nobody has tested whether one cure costs another.

## What the machines did

This is the first round of `16077fc6`. The phases of a crash were not timed again.

| The median machine | Baton's cores | The network's | Stolen | Idle | Traffic a second |
| --- | --- | --- | --- | --- | --- |
| A node of 8 cores, at 60,000 | 3.5 | 1.3 | 0.2 | 2.6 | 113 MB and 18,000 packets out |
| A node, flat out | 4.4 | 1.2 | 0.1 | 1.9 | 173 MB and 12,000 packets out |
| A mirror of 8, at 60,000 | 2.3 | 1.9 | 0.1 | 3.5 | 159 MB in, and 294 MB to a disk that was 64% busy |
| A mirror, flat out | 2.3 | 1.9 | 0.2 | 3.4 | 173 MB in, and 360 MB to a disk that was 65% busy |
| A client of 6, at 60,000 | 1.1 | 0.9 | 0.5 | 3.7 | 10,000 packets out |

| A transaction's mean wait on its node, ms | Blocks | Commit | Questions | Errand | Tick | Processor |
| --- | --- | --- | --- | --- | --- | --- |
| 40,000 in 0.9.0's first round | 22 | 25 | 12 | 6 | 8 | 1 |
| 40,000 | 11 | 11 | 6 | 3 | 2 | 0 |
| 60,000 through faults in 0.9.0 | 23 | 31 | 9 | 9 | 10 | 1 |
| 60,000 through faults | 14 | 13 | 6 | 5 | 2 | 0 |
| Flat out in 0.9.0 | 35 | 28 | 12 | 10 | 8 | 1 |
| Flat out | **30** | 19 | 12 | 9 | 3 | 1 |

## Why the last were last

- After a kill, the rate was back within a second or two, and waits reached 0.9 to 1.6 s. A connection has 150 ms for each payment, so one that is held up catches up slowly.
- The 5.2 s came from [a restarted node that had lost most of its cores](bugs/starved-newcomer-halves-the-rate.md).
- With a slot, a client once waited 15 s, as [splits stalled after an eviction](bugs/splits-stall-after-an-eviction.md), and 5.0 s in the run with a kill and a freeze.

## What stands in the way

- **Flat out, blocks take 30 of 76 ms,** or nearly seven round trips, for a fetch of three hops. The median node's six workers are at work for 4.2 cores, and the pace has cut its packets by a third. So each hop probably waits behind a busy worker and then a pace, which was not timed apart. At this cost for a transaction, 1.5 times 0.9.0's rate would fill five of the six workers.
- **The hot account's home** takes [one pin for each post](hot-rows-under-overload.md#what-stands-in-the-way-now).
- **The feed** has [little to spare at 60,000](bugs/feed-stays-behind-after-faults.md).
- The busiest node still asks 26,000 questions a second flat out, against the median's 3,500.
- 2 TB has not been run with the cures.

## On one machine

0.9.0 and `16077fc6` took turns on 32 quiet cores, both as plain `--release` builds. Payments had a million accounts and 192 connections for 8 s, and the applications 72 clients behind the proxy for 6 s. All data was right. Rates are thousands a second.

| Three nodes | 0.9.0 | `16077fc6` | The medians' ratio |
| --- | --- | --- | --- |
| Pipelines | 36.8, 43.2, 43.9 | 50.3, 46.4, 44.5 | 1.07 |
| Those through the proxy | 36.7, 37.9, 37.3 | 40.9, 40.0, 40.0 | 1.07 |
| Those on one node | 66.9, 72.3, 72.5 | 75.2, 71.4, 70.5 | 0.99 |
| Statement by statement | 17.7, 17.7, 19.3 | 21.9, 22.1, 21.0 | 1.24 |
| A function | 35.5, 37.7, 39.0 | 41.1, 43.0, 36.4 | 1.09 |
| Locking | 8.6, 8.8, 9.5 | 10.2, 10.5, 10.2 | 1.16 |
| `ledger` | 9.5, 10.1, 9.9 | 9.1, 9.4, 9.5 | **0.95** |
| `checkout` | 4.9, 5.4, 5.1 | 5.2, 5.5, 5.1 | 1.01 |
| `parcels` | 10.3, 10.6, 10.4 | 10.5, 10.5, 9.9 | 1.01 |
| `wholesale` | 11.5, 11.5, 11.1 | 12.4, 12.7, 11.8 | 1.08 |
| `api` | 34.4, 35.3, 35.3 | 38.4, 39.9, 35.1 | 1.09 |
| A survivor's wait in the median of ten kills, ms | 49, 46, 47 | 51, 50, 52 | **1.09** |

The gains of direct pipelines and of the function are within 0.9.0's own range. **`ledger` and the pause were worse in all three runs.** Neither was traced, and the bugs' fixes since 0.9.0 are in that build too.
