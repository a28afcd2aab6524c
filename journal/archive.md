# The archive, and backups in parts

**Problem.** A wrong `DELETE` cost everything since the last full backup. And a backup of 2 TB through one link takes over two hours.

## Finding a cut every second

Only the chosen options were built.

| Option | Verdict |
| --- | --- |
| Cut by the appends' frontiers, with no pause | Frontiers know only messages between nodes. A client that commits on one node and then on another could get the second commit without the first, which is no moment. |
| A backup's cut, repeated | Its pause doubles to 400 ms, so a slow archive would stall commits again and again. |
| One reading of a lone server, and one pause of at most 20 ms for mirrors | Chosen. The pause is tried only if a round trip has just taken less than that. |

## What a restore merges

A run for each cut would be 345,000 a day, and a restore keeps a frame of each in memory. Compacting them needs the right to delete. So the archive writes each
change twice: at once in a small piece, and later in a run. A restore merges the runs, and at most 512 pieces. A run ends with an empty frame, so no index needs its length.

A base is an ordinary backup with its own hold and cut. It only has to begin after the stream's first run and end before the moment.

## What is unchanged

Comparing versions alone would spare reading the blocks. But a database that was rolled back gives the same versions other contents, and a rotten object would be inherited for ever.
So versions only pick the candidates, which are read back and compared. An object is shared only if none of its 1,024 blocks has changed. On 240 MiB of accounts,
the base after 20 s of payments took 15.7 MiB, as much as a full one. The next, half a second later and with no load, took 0.4 MiB. Only cold data gains.

## Parts

Block servers could upload by themselves, but would all need the store's credentials and a new protocol. Instead one command on each machine copies every Nth object.
Objects now end where extents do, so each server of a restore reads only its own.

One run each, of a debug build on one busy machine, with 959 MiB of generated rows on six block servers and no load:

| Command | Processor seconds | Wall seconds |
| --- | --- | --- |
| Backup, whole | 2.20 | 2.5 |
| Backup, each of six parts | 0.45 to 0.66 | 1.8 to 2.5 |
| Backup, their leader | 0.10 | 3.2, which includes its polls of a second |
| Restore, whole | 1.50 | 1.2 |
| Restore, parts 1 and 2 of six | 0.34, 0.31 | 0.3 |

That shows that the work divides, and no gain in time. 2 TB in 30 minutes on 100 servers needs 11 MB/s from each. **It has not been run on several machines, or above 1 GiB.**

## Tested

- Simulated, 60 seeds each, on one server, mirrors and block servers: kills of nodes with no gap allowed, a slow store, faults of storage, the archive's power loss, and helpers that die.
- Simulated, a few seeds: a stalled or full store, a new epoch, a distant archive, damage to each kind of object, and increments. Seven planted bugs are caught.
- The longest waits after four simulated kills add up to 36.2 ms with an archive that has stalled for 2 s, and 33.9 without one. After 5 s, past the hold's limit, it is 35.8 and 30.1.
- Real processes, 15 times: transfers, a kill, a mock bucket and a wrong `DELETE`.
- Once by hand, with three mirrors, three block servers, 630 transactions a second and a kill: three restores lay 7, 237 and 220 ms before the chosen second, held the expected rows, and passed `baton check`.
  So did the check of a backup in parts.

## Untested

- An independent test. The whole-cluster simulator has no archive.
- What four pauses a second cost the p99, and whether one thread keeps up with 60,000 transactions a second.
- Freezes of nodes, a clock that is set back, an archive that spans two hours' folders, two archives in one place, `baton finalize`, and growing to mirrors.
- A lone server that is rolled back under a running archive. A `--part` aimed at a copy of the folders passes the check of the database's ID.
- Parts have no planted bug. `--incremental` and `--parts` have no test of the command line.

## Missing

- **Going on after a restart.** The gap lasts until a new base is copied, which at 2 TB is hours. The hold would have to stay at the last recorded moment, and the new process
  would have to prove that the logs are still of the same history.
- **Bases in parts.** Helpers copy one share and exit, so an archive can't use them. Parts also ignore which server holds a block.
- Pruning, a list of the times that can be restored, `/metrics`, and a unit in `deploy/`. A failed base leaves its objects behind.
- Each server of a restore reads all changes. A day of log at the full rate would take about 7 GB of memory, so bases should go by the log's size too.
