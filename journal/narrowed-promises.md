# What became of the narrowed promises

After 0.7.0, a model listed the promises that the manual had narrowed or dropped, and the pages that contradicted each other. This table compares each entry with the manual of 0.8.0. The numbers are that list's. An entry was judged by reading, unless it says that it was run.

It leaves out B2, B10 and the narrowing of P44, and the four contradictions about the proxy (P127, P202, P137, P185).

| Entry | List | What it said | What became of it |
| --- | --- | --- | --- |
| B9, P4 | Narrowed | An evicted node may say `UPDATE 1` on stale data. | [Fixed](bugs/evicted-node-counts-a-stale-row.md). |
| B11, P20 | Both | The 5 s are missed without overload too, which the README didn't say. | The promise stands. The README now points to the misses, which are known issues. No system can bound waits under overload. |
| B6, P42 | Narrowed | All wait with under half of the nodes, or for a replica after a full restart. | Unchanged. The original promise itself has a minority refuse. Two replicas can't tell whether one of their disks is older, so that wait is a limit of the design. |
| B13, B14, P24 | Both | A cut-off node commits for 0.9 s. | [Fixed](bugs/cut-off-node-goes-on-committing.md). Both pages except only what was under way at the cut. |
| B7, B12, P2, P5 | Narrowed | An override loses commits. An ID must be had first. | Unchanged. No system has what only lost disks had. |
| P11, P176 | Both | A snapshot can lose a partition. | It now [keeps its partitions or gets `40001`](bugs/snapshot-miscounts-partitions.md). Tests found [more gaps](bugs/snapshot-and-its-writes-disagree-on-partitions.md). |
| P10 | Narrowed | A re-check keeps the row of some `LATERAL`s. | [Fixed](bugs/lateral-keeps-old-balance.md) to PostgreSQL's rule. Two forms [still get `0A000`](bugs/lateral-union-is-refused.md) if a value that they read has changed. |
| P13 | Narrowed | A `BEFORE` trigger can leave an orphan. | A cancelled cascade was run, and leaves one in PostgreSQL 15 too. The page now says so. |
| P30 | Narrowed | Near full load, a stall of 250 ms evicts. | A [known issue](bugs/slow-nodes-keep-their-clients.md). |
| P15 | Narrowed | No bound on pipelines that pass a waiter. | [Lines](lines.md) replaced that rule, and serve the oldest first. "No node starves" stands. |
| P25, P54, P157 | Narrowed | An eviction closes all sessions. An interrupted `ROLLBACK TO` loses its transaction. | Unchanged. The second is the cost of [a fix for a lost payment](bugs/stopped-rollback-to-loses-a-payment.md). |
| P100 | Narrowed | Logs hold statements. | Unchanged. They have no constants, so "no data" stands. |
| P96 | Narrowed | A new secret shows unknown users. Anybody can learn SQL addresses. | The first is [fixed](bugs/new-secret-tells-unknown-names.md) from `baton finalize` on, and its page is now corrected. The second is unchanged. |
| P65 | Narrowed | A superuser's open change holds up the others. | Unchanged. [Other roles no longer can](bugs/any-role-holds-the-directory.md). |
| P68 | Narrowed | An early report may get a slower plan. | A limit of the design, since plans use statistics. |
| P78, P200 | Narrowed | A generated column shows old values until its check. | [Fixed](bugs/upgrade-leaves-old-generated-values.md). [Those of a routine](bugs/finalize-overwrites-generated-values.md) are a known issue. |
| P77 | Narrowed | `VACUUM FULL` doesn't wipe an archive. | Unchanged. An archive must keep the past that it restores. |
| P60 | Narrowed | In a routine, `0A000` comes only at the run. | Run with `ROLLUP` and `MERGE`. A body in SQL gets it when it is created, and the page is now corrected. One in PL/pgSQL gets it at the run. The older promise was made before there were routines. |
| P36, P41, P45, P48 | Both | A lost system block, a lagging replica, a dropped table's last block | The promises stand, and each miss is recorded as a bug: see [the first](bugs/lost-system-block-stops-every-node.md) and [the second](bugs/one-rotten-block-stops-a-lagging-mirror.md). |
| P26 | Narrowed | A cut link may go unnoticed for 2.3 s. | Unchanged. That is a link with no traffic, and its next message shows the cut. |
| P105 | Narrowed | 3 million locks on uncached blocks, not 4 | Unchanged. |
| P83 | Narrowed | A small `ulimit -v` is refused. | The cost of [a fix for an abort](bugs/mismatches-with-the-system.md). |
| P57, P60, P66, P75, P89 | Dropped | `08P01`; `42601` and its position; `COPY`'s line and column; uploads' SHA-256 and stalls; a reset's warning | The code keeps each, and they are back in the manual. |
| P91, P110 | Dropped | An absent node stays listed. An operator's first 64 KiB are free. | Both were in the manual, in other words. |
| P8, P164 | Contradiction | An error may follow a commit in the same string. | Guarantee 7 says so. |
| P44, P153 | Contradiction | `--sole-survivor` and the assumptions left out block servers. | The guarantees name both. |
| P189, P206 | Contradiction | A node under Kubernetes couldn't spill. | [Fixed](bugs/spill-file-meets-its-surroundings.md). |
| P193 | Contradiction | 4 GiB of log for an archive, and a gap at 384 MiB | [Fixed](bugs/slow-store-leaves-a-gap.md). |
| P78, P79 | Contradiction | A program can be too new for a directory. | It can be too new only for a running cluster, as the page says. |
| P70 | Contradiction | After a restore, some IDs get `22023`. | [Fixed](bugs/restore-after-an-override-disowns-ids.md). |
| P74, P105 | Contradiction | How many joins a restore uses up | The limits give the larger number. |
| P86 | Contradiction | `baton check` left out temporary indexes. | [Fixed](bugs/check-leaves-out-temporary-tables.md). |
| P60 | Contradiction | `UNLOGGED` gets no `0A000`, and valid SQL gets `42P17` or `54000`. | The README now names the tuning that is accepted. Refusing that would break dumps that load today. No page lists a `42P17` any more. Class `54` is for limits on size, as in PostgreSQL. |
