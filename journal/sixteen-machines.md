# 60,000 a second on sixteen machines

## The question

0.8.0 made 100,000 transactions a second on sixteen machines, yet at 60,000 some clients waited 7 to 10 s. On one machine, a rig with capped links showed full links to be the cause, and pacing by congestion cured it there. But that rig's nodes send twice as large a share of their packets to peers, and an earlier kind of pacing lost 10% on real machines.

So only separate machines can say whether the waits are gone at 9,000 connections, and whether those that remain belong to a node or to a client machine. The smallest cluster for that is the brief's own: sixteen nodes, three mirrors and four clients.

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
