# 60,000 a second on sixteen machines

## The question

0.8.0 made 100,000 transactions a second on sixteen machines, yet at 60,000 some clients waited 7 to 10 s. On one machine, a rig with capped links showed full links to be the cause, and pacing by congestion cured it there. But that rig's nodes send twice as large a share of their packets to peers, and an earlier kind of pacing lost 10% on real machines.

So only separate machines can say whether the waits are gone at 9,000 connections, and whether those that remain belong to a node or to a client machine. The smallest cluster for that is the one that Baton is designed for: sixteen nodes, three mirrors and four clients.

## The first run

**It didn't answer the question.** The machines had 8 cores each, and their hosts took up to 5 of those from one or another. One node had lost about 4 in each sample. 0.8.0 itself made only 32,000 to 60,000 a second there, so 60,000 was past the ceiling. The cluster was given back after ten minutes.

The new program had gathering, pacing and the cheaper defaults, and no door. Both were built incrementally with no link-time optimization or profile. There were 9,000 connections and 10 million cached accounts, and the two clusters took turns on the same machines, by `scripts/many-machines`.

| Direct and flat out, in this order | A second | p99 | Longest |
| --- | --- | --- | --- |
| New | 31,900 | 2.0 s | 6.2 s |
| 0.8.0 | 55,100 | 0.8 s | 3.5 s |
| New | 66,000 | 0.6 s | 1.7 s |
| 0.8.0 | 31,700 | 1.4 s | 6.8 s |
| New | 41,200 | 1.4 s | 6.5 s |
| 0.8.0 | 44,800 | 0.9 s | 3.4 s |
| New | **18,100** | **11.9 s** | **17.8 s** |
| 0.8.0 | 59,800 | 0.7 s | 2.6 s |

Each counts 11 to 18 s, after its first 6 to 18. The medians are 36,500 and 49,900, within each other's ranges, so **a loss by pacing is neither shown nor ruled out.**

| The new program at a fixed rate | Served | p99 | Longest |
| --- | --- | --- | --- |
| 60,000 behind proxies, from cold, through two kills | 40,600 | 36 s | 54 s |
| 20,000 direct, through one kill | 19,600 | 0.95 s | 3.4 s |

The books were checked once for all the new program's runs, and were correct.

## What it did show

- **The waits belong to nodes, and not to clients.** The four client machines' p99s were within a tenth of each other in the runs that were compared. The starved node's direct clients had a median of 240 to 410 ms, and most other nodes' 50 to 150. At 20,000 a second it held the worst p99, 1.9 s, while most had 0.5.
- **A slow node slows everybody.** Flat out, all nodes had the same p99. Any node holds and masters a sixteenth of the blocks, whoever its clients are, so moving sessions can't be the whole cure.
- **The run of 18,100 was a convoy.** Its median stayed at 112 ms, while a few clients of every node waited from its start to its end. Most slow statements were updates of accounts. It was not traced. A starved home of a hot leaf is a guess.
- **A load's start still leaves a backlog.** With warm caches, the first second served 12,000 of 20,000, and the waits reached 3.4 s.
- **A proxy's machine is near its link's limit.** At 14,000 transactions a second each, they took in 43,000 packets a second and sent 31,000, which trunks would cut.

Next time, measure what the hosts take first, and replace the starved machines before any load.

## The second run

The question is the same, on machines that are first checked for stolen cores. It adds two: whether pacing costs anything flat out, and what the waiting clients of a convoy wait for.

**The machines were no quieter.** With all cores spinning, the hosts took at most 1.7 from any. But under Baton's load they took up to 5.3, from one machine and then another. That is time spent waiting to wake: a sleep of 1 ms on the worst was 18 ms late at its p99, and on most others 1 to 3. Keeping the cores awake with idle loops did not raise the rate, and three machines were replaced after the second pair of runs. The set-up was that of the first run, with no ledger entries at first, and the program was `76493723`.

| Direct and flat out, in turn | New: a second, p99, longest | 0.8.0 |
| --- | --- | --- |
| From cold | 35,900, 1.1 s, 2.7 s | 34,700, 1.2 s, 4.4 s |
| With idle loops | 31,200, 1.3 s, 4.2 s | **2,800, 24 s, 28 s** |
| With three machines replaced | 58,200, 0.54 s, 2.1 s | 47,200, 0.81 s, 3.0 s |
| | 61,300, 0.51 s, 1.4 s | 58,900, 0.67 s, 2.4 s |
| | 50,300, 1.1 s, 3.5 s | 44,100, 1.3 s, 4.3 s |

- **Pacing costs nothing flat out.** The new program was ahead in each pair, though by less than 0.8.0's own range. Its nodes sent about 10,000 packets a second where 0.8.0's sent 16,000, at the same rate.
- **The convoy is 0.8.0's too.** Its transactions of over 4 s spent 13.5 s waiting for row locks, though each was a plain addition, and the nodes sent hardly any errands.
- **One starved node doubles everybody's time.** At 30,000 a second, direct, the median was 75 ms until one node was starved. The other nodes' mean was then 130 to 220 ms, and its own 607, so its clients fell 13 s behind. That led to [sparing such a node](laggards.md).
- At 30,000 behind proxies, through one kill, two nodes and a client machine were starved. The p99 was 8.3 s, and the longest wait 18 s.

The new program's books were correct after all its runs.

## The third run

The question was whether trunks, [sparing slow nodes](laggards.md) and the cheaper path end those waits. *Before* is `76493723`, and *after* is `121b25f9` without the six commits from `9dac2500` to `d52f87b6`. They took turns on fresh machines, of which up to five of the sixteen nodes had lost three cores or more in a sample.

| 30,000 a second behind proxies, through a kill and a restart | After: p50, p99, longest | Before |
| --- | --- | --- |
| First pair, of which 30 s count | 149 ms, 0.90 s, 2.6 s | 311 ms, 4.8 s, 10.6 s |
| Second, 25 s | 281 ms, 2.4 s, 7.9 s | 251 ms, 3.6 s, 8.0 s |
| Third, 25 s | 150 ms, 1.3 s, 4.8 s | 313 ms, 3.5 s, 9.4 s |

Their first 15 s, which don't count, had waits of up to 3.0 s after, and 6.0 s before. In the second pair, one client machine's median was twice the whole's.

| One run each | After | Before | The skeleton, with 7,200 connections and blocks of 8 KiB |
| --- | --- | --- | --- |
| Flat out behind proxies | 47,100 | 46,800 | |
| Packets a second into two of the proxies' machines then | 4,400 and 7,400 | 42,000 and 42,500 | |
| Flat out, direct | 50,200 | 55,700 | 85,900 |
| Offered 30,000: p50 and p99 | See above | See above | 39 and 195 ms |
| Offered 60,000 | 57,200 served, with a p99 of 11 s, and 17 s at worst | | 42 and 176 ms |

**The target of 60,000 a second is missed.** These machines gave the skeleton about half of the 159,000 that it had made on others, and Baton makes 0.55 to 0.7 of the skeleton. So 60,000 is at or past its ceiling here. The skeleton's median is also a quarter of Baton's, and that chain of round trips has not been shortened.

- **The waits at a fixed rate fell,** to a third in the median of the p99s. The changes were not timed apart.
- **The ceiling did not rise.** Sparing takes up to a third of the nodes out of service, which may have cancelled what trunks gain. That was not tested.
- Starved nodes were found, and then ran nothing. Two were also evicted.
- The convoy of the second run did not come again in the six loads of the new program, which is too few to tell.

The new program's books were correct after all its runs. Two terabytes were not run, since the cached target is not near.

## The fourth run

Every run so far had a program with no profile and no link-time optimization, and Baton's processes share their cores with the machines' tunnels. So the question is whether the released program lifts the ceiling far enough over 60,000 to hold that rate through faults, and so whether a run on two terabytes is worth its cost.

These machines were quieter than the earlier ones, and the set-up was the same. The program was `fe6e0b84`, as `scripts/release` builds it, and 0.8.0 had its own link-time optimization.

| Direct and flat out, in turn, 12 s each after 10 | New: a second, p99, longest | 0.8.0 |
| --- | --- | --- |
| From cold | 64,200, 473 ms, 1.3 s | 83,500, 408 ms, 1.3 s |
| | 78,100, 309 ms, 1.5 s | 114,400, 230 ms, 0.9 s |
| | 79,300, 414 ms, 2.5 s | 106,900, 250 ms, 1.2 s |

**So the new program was a quarter slower than 0.8.0,** and the second run's finding that pacing costs nothing was wrong. [The pace was too long](pace-by-congestion.md#on-separate-machines), and nodes were spared on noise, ten times in those three runs. The pace has been cut to a third.

| 60,000 a second behind proxies for 300 s, through five kills and a freeze | Served | p50 | p99 | Longest | In the 15 s before |
| --- | --- | --- | --- | --- | --- |
| `fe6e0b84` | 60,000 | 74 ms | 1.16 s | 8.0 s | 1.5 s |
| `1bb3ecae` with the shorter pace and no profile, while 300 machines were added to the same network and began to write data | 60,000 | 1.2 s | 35 s | 53 s | 2.3 s |

- **The rate is held, and the targets for the waits are missed.** In the first row, the long waits were all one client machine's. The other three had a p99 of 406 to 414 ms, and waited 2.5 s at most.
- The second row's rate fell to between 23,000 and 60,000 for two minutes, and was up to 95,000 afterwards. Its disturbance was our own, so it says little about the pace, but that was not shown by a quiet repeat.
- The run with direct connections never began, through a mistake in its timing, and the skeleton was not run.

The books of both programs were correct after all their runs.

**What bounds it.** A connection has 150 ms for each transaction, and the median takes half of that, so any client machine or node that is twice as slow for a while falls behind. Only a shorter chain of round trips would widen that margin. The target of 150,000 flat out needs the same, since 9,000 connections at 80 ms each make 112,000.

## The runs for 0.10.0

Three questions are left that one machine can't answer, since its nodes share their cores and have no network between them. Does sparing a node's buckets gain anything? Which hops make up the wait for a block? And do the cures of the commit, of hot rows and of the feed bring the waits under 5 s at 60,000 a second?
The smallest cluster for that is the one of [the first table](where-the-time-goes.md): sixteen nodes, three mirrors and eight client machines.

Three such clusters were held, for 252 core-hours in all. [The second table](where-the-time-goes-now.md) has the answers.
