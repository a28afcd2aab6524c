# Bounding a log, and its recovery

## Problem

Blocks were stored early once a log passed 64 MiB, but nothing held a writer back. A bulk update in a large cache outran the
checkpoints by gigabytes. The pause grew with that, and the reader kept the whole log in memory, so one death could abort the others.

## Options

Only the chosen ones were built.

| Option | Verdict |
| --- | --- |
| Shorter checkpoints for everyone | Already measured at 5 to 34% of throughput ([pass-one.md](pass-one.md)), and still no bound. |
| Writers wait at four times the allowance, and bulk jobs at three | **Chosen.** At 20 MB of log a second, the allowance and two sweeps come to 124 MB, below the 160 MiB at which sweeps speed up. On 16 machines it did not: see [placement](placement.md#the-log-of-the-hub). All writers now wait only at what memory allows. |
| The reader keeps each change's position, and reads it on demand | Replay goes by bucket, so it would read a whole append for nearly every change. |
| The reader reads the log again for each slice of the buckets | **Chosen**, for logs that don't fit. Many logs can die together, so the first bound is not enough. |

## Wrong guesses

- A long log first made sweeps 16 times faster. With a long horizon that was still slow, and the simulator's commits crawled. The
  pace now follows the number of frames.
- A replay was first overdue a second after the member saw the death. Under a crash loop the newest member never got that far, and
  the logs wait for every member. It is now judged from the view.
- Storage's aborts were not from its caches. With a 64 MiB cache it had 60 to 90 MiB allocated, and 400 MB resident. It ran a thread
  for every read of the journal, 140 of them, and the allocator gave each thread pages of 4 MiB.
- With those mended it still aborted under a limit of 512 MiB, in three runs of four on a crowded machine, and had up to 180 threads. Each
  event loop had its own pool for blocking work, so the 32 threads that read blocks were kept once for every worker. There is now one pool.
