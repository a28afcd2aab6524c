# The backlog after a kill with full caches

**This is traced in part, and not fixed.**

## The problem

With 40 million accounts and caches of 8 GiB, three nodes made only 70 to 95% of the offered rate for 6 s after a kill, and [clients fell 1.6 s behind](against-earlier-releases.md#the-pause-with-full-caches). The guess was that the successor had too few shadows.

## A trace

This is one run of `3ea2afb2` at about a seventh of that size: 6 million accounts, caches of 1,200 MiB that had been filled, nodes of one thread, and storage in memory. Thirty-two connections offered 1,298 payments a second, statement by statement, which was 70% of their highest rate. All ran on four cores of a crowded machine, and storage shared its core with a node. The sessions were spread at the kill, where those of the large runs were gathered.

| Second | Served | Longest wait, ms | Storage's processor time, s | Blocks read, and written |
| --- | --- | --- | --- | --- |
| Before the kill | 1,305 | 108 | 0.42 | 120, 1,579 |
| The first | 1,173 | 324 | 0.30 | 1,064, 659 |
| The second | **892** | 778 | **0.80** | **7,388, 8,636** |
| The third | 1,452 | 868 | 0.23 | 471, 225 |
| The sixth | 1,387 | 167 | 0.40 | 579, 426 |

The remaster and the scan took 12 ms. The background replay began about 0.9 s after the kill, and ended at 1.7 s. Most of the backlog grew in just that time, and it drained afterwards, though the caches were hardly warmer.

So the likely cause is **the background replay,** which runs as fast as it can, with 1,024 blocks under way against the clients' few dozen. At eleven times the rate, its blocks would take several seconds, as the large runs' dips did. That is a coincidence in time in one small run, and no proof.

## What to try

Have the replay rest for three times as long as each window took, while users are still asking for the dead node's blocks, and for at most 12 s in all. The dead log would then be retired later. Masters would also get out of step, which a log that doesn't fit pays for in more readings. It was not built or measured.
