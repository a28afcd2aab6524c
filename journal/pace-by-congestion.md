# Pacing by congestion

## The problem

On sixteen machines a transaction took 78 ms, nearly all of it in round trips through links that were short of packets a second. A connection is a queue of its own, so a node that was a little slower fell seconds behind.

`scripts/backlogs` shows that on one machine. Its six one-thread nodes may each send 4,000 packets a second, with round trips of 2 ms and data eight times the caches. Under 0.8.0 a node sent 3,990 a second flat out, and 3,985 at four fifths of that rate, where each packet still queued for 9 ms. Messages shared packets only once a queue had formed, because a link's pace was a quarter of its round trip and stopped at 2 ms.

**The roofline.** A transaction needs 2 packets to its client and about 3 to block servers, which no pace merges, since each of those gets few. If all else were free, 24,000 packets would carry 4,800 a second.

## The design

A node has one pace, since its packets have one queue (`membership/src/pace.rs`).

- **The signal** is the links' probes. They and their echoes skip the pace, so it can't feed on itself, and no message changes its form.
- **A queue** is the shorter of a link's last two round trips, less its least of the last four to eight minutes. The lower median of the links counts. So distance, one stall and another node's queue set no pace.
- **The pace** moves towards the queue's length (at first three times that, as in the trials on the rig below), if that is over 2 ms: by half of the gap in each round of probes upwards, and by a sixteenth downwards. A controller that rose as long as any queue was left would reach 10 ms wherever the delay is not the link's.

## Each option

These are single runs of 5 s on the rig, four side by side on a 32-core AMD EPYC, unless a range is given. Waits are the usual second's p50 and p99 in milliseconds.

| | Flat out | At 1,450 a second | At 2,200 |
| --- | --- | --- | --- |
| Before, with [the patient quorum](patient-quorum.md) and one packet for a reply | 1,930 to 1,960 | 128 and 457 | |
| **Peers, ticks, appends and reads** | **3,370 to 3,490** | **51 and 139 to 152** | **75 and 265** |
| Without the reads from block servers | 3,280 to 3,290 | 50 and 151 | 78 and 303 |
| Only peers | 3,190 | 52 and 162 | 88 and 303 |

The rest differ from the third row. None gained more than its noise.

| | Flat out | At 1,450 a second | At 2,200 |
| --- | --- | --- | --- |
| Half the pace for ticks and appends | 3,230 | 52 and 153 | 77 and 282 |
| Six times the queue | 3,330 | 53 and 150 | 85 and 308 |
| The last round trip alone | 3,330 | 56 and 166 | 87 and 332 |
| Up to 16 ms | 3,210 | 53 and 153 | 86 and 312 |
| From a queue of 1 ms, and falling half as fast | 3,350 | 53 and 161 | 80 and 292 |

At 1,450 a second the pace was about 6 ms, and a packet queued for 1.0 ms in place of 7.6.

An earlier trial paced each link at half its whole round trip, up to 10 ms, and made 2,790 where 0.8.0 made 1,780. That would pace a distant link that has no queue. In the same trials, routing by payer gained nothing, and pacing seemed to save nothing at block servers.

## What it costs elsewhere

| | Before | After |
| --- | --- | --- |
| The longest wait through a kill, at 1,450 a second | 988 ms | 499 |
| The p50 at 100 a second | 34 ms | 32 |
| Flat out on links with no cap, where the cores are the limit | 5,450 to 5,940 a second | 5,490 to 5,560 |
| `--stepwise` there | 1,390 | 1,430 |
| `--stepwise` on 100,000 accounts, three runs of 12 s | 540 to 590 | 600 to 740 |
| `--payment locking` on those, with 60 clients | 350 to 410 | 350 to 400, and 280 in a run of 5 s |
| The same with no cap and round trips of 0.2 ms, two runs | 1,060 to 1,100 | 1,070 to 1,140 |

A probe also waits for both workers. So nodes that are short of processor time keep a pace too, if they are on different machines. So do links whose delays vary by several milliseconds.

The scenes `steady`, `slow-link` and `surge` now hold, with a p99 of 169, 460 and 304 ms.

## On separate machines

**Three times the queue was wrong there.** On [sixteen quiet machines](sixteen-machines.md#the-fourth-run) the release program made 64,000 to 79,000 a second, where 0.8.0 made 84,000 to 114,000. Earlier runs on starved machines had hidden that. The likely reason is that much of a round trip's delay there is not a queue that fewer packets can shorten, so the pace stays high, and each hop of a transaction pays it.

A build of `1bb3ecae` with no profile read these constants from a file, and they were changed in turn under one load. Flat out, each cell is the last 10 of 16 s, in thousands a second. 0.8.0 made 94.7 right afterwards.

| Pace | [Sparing](laggards.md) | First round | Second |
| --- | --- | --- | --- |
| Three times the queue, up to 10 ms | On | 75.6 | 67.6, with a convoy and waits of 11 s |
| The same | Off | 85.0 | 80.1 |
| None | Off | 86.7 | 75.9 |
| **The queue, up to 10 ms** | Off | **93.8** | **92.7** |
| The queue, up to 4 ms | Off | 92.5 | 95.3 |
| The same | On | 95.9 | 85.4 |

At 60,000 a second behind proxies, each cell has the mean of 12 seconds' p50 and p99, in milliseconds.

| Pace | A node is spared if it lags by | First round | Second | Third |
| --- | --- | --- | --- | --- |
| Three times the queue | 3 ms | 152, 1,600 | 122, 962 | 88, 442 |
| **The queue** | **3 ms** | 79, 392 | 69, 321 | 98, 681 |
| The queue | 10 ms | 72, 402 | 75, 419 | 72, 511 |
| 1.5 times the queue | 10 ms | 104, 667 | 86, 512 | 76, 407 |

So a pace of the queue's own length gains 10 to 16% by itself, beats no pace, and is about level with 0.8.0 flat out (`b55e12cb`). Sparing may cost up to a tenth flat out, but its threshold made no difference beyond the noise at the fixed rate, and was left.
