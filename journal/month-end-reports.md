# Ten month-end reports

The aim was that each of the reports in `scripts/month-end` takes at most 1.5 times as long as in PostgreSQL with one worker, on 60 million rows and a node of 1 GiB,
and that payments beside them keep their p99 within twice. With [spilling](spilling.md) and [statistics](statistics.md) the reports run, and give PostgreSQL's rows on 6 million. **Both aims of speed are missed.**

The node had `ulimit -d` of 1 GiB and a cache of 256 MiB. PostgreSQL 18 had the same cache, and 64 MB of `work_mem`. Times are in seconds, and each is one run.

| Report | 6 million, Baton | PostgreSQL | 6 million again, Baton | PostgreSQL | 60 million, Baton |
| --- | --: | --: | --: | --: | --: |
| Trial balance | 17.1 | 14.3 | 8.0 | 5.5 | 50 |
| Duplicates | 12.5 | 14.5 | 12.3 | 6.4 | 74 |
| Active accounts | 10.6 | 9.7 | 9.8 | 5.2 | 49 |
| Sorted export | 12.1 | 13.4 | 9.3 | 8.7 | 63 |
| Running balance | 12.2 | 37.7 | 11.1 | 29.5 | 73 |
| Reconciliation | 15.6 | 14.0 | 15.4 | 7.3 | 138 |
| Median | 19.6 | 15.9 | 17.0 | 8.9 | Cut off |
| Settled total | 5.1 | 1.6 | 3.5 | 1.6 | 13 |
| Account range | 4.0 | 1.7 | 3.5 | 1.5 | 12 |
| Unmatched | 6.3 | 6.9 | 7.2 | 4.4 | 31 |

- The runs on 6 million were on four cores of a busy machine, without link-time optimization. The first two columns were twenty minutes apart, and the next two (`09a59050`) back to back. All digests agreed. The node's peak was 488 MiB.
- The run on 60 million had a machine to itself, and thin link-time optimization. A time limit ended it during the tenth report, before PostgreSQL's times and digests were printed. So it shows only that nine reports finish.
  The settled total took 31 s after a restart, and 27 s with a read-ahead of 256 leaves in place of 64, which says nothing at one run each. An earlier try ran out of time while it built and loaded.
- Beside the settled total on 60 million, the p99 of 500 payments a second was 77 ms, against 4 and 10 ms alone. On the busy machine it was 38 to 476 ms against 29, and worst beside the scans. The cause was not found. One guess is that a payment's reads queue behind the scan's.

## Where the time goes

In a scan of a table that is not cached, about a quarter of the worker's time goes to rows. The rest is spread over bringing each block from storage: the socket, checksums, locks, frames and waiting. PostgreSQL copies a block from the kernel's cache.
Every report pays this, so it is the gap to close first, perhaps by a path for scans that takes no lock and no frame for each block.

A grouping or a join of 100,000 keys spends a third to a half of its time where it first touches the hash, the key and each boxed state. Looking rows up in batches, with prefetches, was not tried.

## What gained nothing measurable

Old and new ran in turn three times, on the busy machine. These are the node's processor seconds.

| Change | Before | After |
| --- | --- | --- |
| Plain comparisons in a scan's filter start no computation, and timestamps and repeated texts are decoded in place | 3.4 to 4.4 | 3.3 to 3.8 |
| An index's runs are sorted on other threads, and the builder's rare branches are boxed (3 million rows) | 3.9 to 4.4 | 3.8 to 4.4 |

The second stays because a worker no longer stops for the sort of a run. Sorting is under a tenth of a build, so using every worker would mean dividing the scan, the merge and the loading. That is not built.

## Checks against PostgreSQL 15

| Set-up | `baton-compare` | Differences |
| --- | --- | --- |
| 2 KiB of query memory | 13,675 statements of `answers` | None |
| No query memory | 100 seeds of `code`, and 3,000 `subqueries` | None |
| 16 KiB, and a trial build that made up random statistics for every table | 21,777 of `answers`, 5,000 `subqueries`, 150 `races` and 30,619 `positions` | None. That `answers` run fell just short of the tool's 80% of statements with rows. |

`greed` never reached its end: at a load of 80 on 32 cores, a node was evicted among the statements with 60 MB values, as it was three times of three with the build from before these changes.
