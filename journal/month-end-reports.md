# Ten month-end reports

The aim was that each of the reports in `scripts/month-end` takes at most 1.5 times as long as in PostgreSQL with one worker, on 60 million rows and a node of 1 GiB,
and that payments beside them keep their p99 within twice. With [spilling](spilling.md) and [statistics](statistics.md) the reports run, and give PostgreSQL's rows on 6 million. At first both aims of speed were missed. [The second round](#the-second-round) has the later figures.

## The first round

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

## The second round

These are seconds for 6 million rows, on a machine of their own, with `scripts/month-end/servers` and no link-time optimization. Each is one run, of the code of `9b64339c`. All digests agreed.

| Report | Baton | PostgreSQL 18 | Ratio |
| --- | --: | --: | --: |
| Trial balance | 2.0 | 4.9 | 0.40 |
| Duplicates | 6.7 | 5.9 | 1.14 |
| Active accounts | 3.8 | 4.7 | 0.81 |
| Sorted export | 6.3 | 6.9 | 0.91 |
| Running balance | 7.1 | 22.7 | 0.31 |
| Reconciliation | 7.4 | 6.7 | 1.10 |
| Median | 8.8 | 8.6 | 1.02 |
| Settled total | 1.03 | 1.20 | 0.86 |
| Account range | 1.10 | 1.34 | 0.82 |
| Unmatched | 2.6 | 2.8 | 0.94 |

Over nine seconds each, the payments' p99 was 1.9 ms alone, 2.9 beside the settled total, and 3.1 beside the duplicates. The sessions on the report's worker waited half a millisecond longer than the others, which is one turn.

**Neither answers nor times have been compared on 60 million rows.** The p99 of 77 ms was seen at that size, and its cause is still unknown.

The earlier code was not run on that machine, so some of the difference from the first round is the machine's. What each change did shows in profiles on the busy one:

| Change | Evidence |
| --- | --- |
| A large hash takes 32 rows at a time, and prefetches their buckets, keys and states | Before, four functions that each wait for one cache miss had 63% of the trial balance. The change was not timed by itself. The report's ratio fell from 1.2 and 1.5 to 0.4, much more than any other's. |
| Other workers fetch a long scan's blocks, up to 256 ahead and across parents; and short numbers are decoded with no loop | The settled total's worker took 1.0 and 1.1 s of processor time, in place of 1.1, which is within the noise. Two others took 0.2 s each. So the first round's three quarters for fetching did not repeat. |

One worker computes the rows in both servers, and others read blocks for it in both: PostgreSQL 18 has I/O workers.

A row of the settled total takes 170 ns, where the memory's bandwidth would allow under 10. A fifth of that is decoding, and the rest is spread over the calls that each row makes. Only operators that take many rows at once would come near, and they were not needed for the aim.

**An index build still uses one worker** for its scan, its merge and its loading, which take about equal halves with no function above 12%. The two indexes took 5.3 and 4.5 s, beside 3.7 and 3.2 in PostgreSQL with its default parallel workers.
A transaction belongs to one thread, so to divide them needs readers and loaders that work without one. That is not built.

**The first report after a node's start may have no statistics.** The settled total then took 21 s in place of 1.5, probably through the index on `state`, and the first round's 31 s after a restart fits that.
To sample while planning would make a node's first statements wait for hundreds of leaves, so it is listed as a limit.

## Checks against PostgreSQL 15

| Set-up | `baton-compare` | Differences |
| --- | --- | --- |
| 2 KiB of query memory | 13,675 statements of `answers` | None |
| No query memory | 100 seeds of `code`, and 3,000 `subqueries` | None |
| 16 KiB, and a trial build that made up random statistics for every table | 21,777 of `answers`, 5,000 `subqueries`, 150 `races` and 30,619 `positions` | None. That `answers` run fell just short of the tool's 80% of statements with rows. |

`greed` never reached its end: at a load of 80 on 32 cores, a node was evicted among the statements with 60 MB values, as it was three times of three with the build from before these changes.
