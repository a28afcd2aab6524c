# A cache smaller than its working set

## Problem

In 100,450 seeds, 25 were too slow after their faults had healed, and in one a `CREATE INDEX CONCURRENTLY` took 8 s. Those that we
examined had a cache of 16 blocks on a slow disk or network. We first blamed the sessions of a node for evicting each other's
blocks, and meant to limit how many run at once. That guess was wrong: in seed 5220093 a payment took 38 ms in the crowd, and 49 ms
with the cluster to itself. One payment descends four or five trees and touches more than 16 blocks, and it pays a round trip or
two for each of them while it holds a hot row.

## Options

All are on the slowest disk and network, with 512-byte blocks, 160 rows and one hot row. The figure is the virtual time for 200
mixed commits and then 1,000 payments, as the mean of four seeds. The trials were switches in a working copy of `c8543f4`.

| Cache | Seconds |
| --- | --- |
| 16 blocks, the plain clock | 14.0 + 53.7 |
| Inner blocks survive three more laps | 12.3 + 59.9 |
| Blocks earn laps by being used again | 14.8 + 57.5 |
| The sweeper tidies one span at a time | 14.4 + 58.7 |
| A descent fetches only the inner block that it lacks | 12.5 + 53.6 |
| 48 blocks | 5.8 + 24.8 |
| 1,024 blocks | 2.8 + 12.6 |
| 16 blocks that may overdraw to 128, with a lap of 20 ms | 6.9 + 31.9 |
| The same with a lap of 100 ms | 4.2 + 21.9 |
| **To 256, with a lap of 500 ms** | 3.2 + 17.3 |

## Decision

No choice of victim helps a cache that cannot hold one transaction. So a cache of under 256 blocks (2 MiB) keeps what is in use, up to
that many, and shrinks back when it is not. Larger caches are unchanged. This is more memory, not a faster miss.

A plain minimum size would have been one line, but evictions would then have become rare in the simulator. They are its best source
of races, so about half of its seeds still switch the overdraft off. That let the limit on progress go back to 30 s for
every seed whose cache is one that Baton would really run with, or whose machines are not the slowest.
