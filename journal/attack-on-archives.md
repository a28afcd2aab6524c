# An attack on archives, and on the storage changes for two terabytes

A model that wrote none of it read [the archive](archive.md), incremental backups, backups in parts, [the older root](older-root.md), [the shared vacuum](vacuum.md) and the second log follower.
It then restored archives that had run through faults, and compared them with clients' histories.

## Finds

All came from reading. Each is fixed, and has a simulated test that fails when the old behaviour is planted.

| Find | Cause | Fix |
| --- | --- | --- |
| **A backup that silently lacks commits.** A `--part` that was aimed at a copy of the folders supplied that copy's older blocks, and the restore took them. | A copy has the same database ID. | The plan names the leader's hold, and a part runs only where that hold is. |
| **A restore of "the last moment" that gives an old one.** The archive had been restarted on a clock that was behind its last moment, and was healthy all along. | Only one stream's moments were kept in order. | Every moment comes after the archive's last. `/health` fails until the clock has caught up. |
| **A moment seconds older than its time.** The archive froze between a reading and its arrival. The error for that gap then offered this very time. | A cut went by the end of its round trip, however long. | A cut that took over 750 ms is dropped. |
| **Erased keys in later backups,** after `VACUUM FULL t`. | The vacuum now stores its place, as keys of rows, in a system tree. They stayed in its entry for a lap, and in the leaf's unused bytes for good. | The purge wipes both. |
| **A stalled archive lengthened the pause after a crash of storage.** | A start read the whole journal, with up to 4 GiB that only the archive wanted. | Below. |
| A stalled backup could fail every other one, and cost the archive a gap. | Past 4 GiB, all holds lapsed together. | Only the one that is furthest behind does. |

## Starting without the backlog

| Option | Verdict |
| --- | --- |
| Let long holds lapse at a restart. | Simple, but a crash of storage would then cost a gap of hours at 2 TB. |
| Index the backlog in the background, and splice it into the logs. | Trims, epochs and the mirrors' copying would all see logs that grow backwards. |
| Start as if the holds had lapsed, but keep their segments, and give those an index of their own. | **Chosen.** Only a backup's read ever sees it, and damage there no longer stops the start. |

One server was killed and started again under one node, three times for each figure, on a machine with three times as much work as cores. The journal was in the page cache, so a real disk would widen the difference.

| | Until the next commit, s | MiB read |
| --- | --- | --- |
| Before (release build), with no backlog | 0.47, 0.34, 0.28 | 53 |
| Before, with 1 GiB | 1.47, 1.86, 1.46 | 1,552 |
| After (debug build), with no backlog | 0.41, 0.25, 0.23 | 53 |
| After, with 1 GiB | 0.29, 0.29, 0.13 | 46 |

The archive then caught up from the backlog, with no new base.

## What held

- The whole-cluster simulator now has the workload `archived`. 60 seeds on one server or three mirrors and 30 on block servers passed, with 360 restores.
- On real processes, restores to a second, increments and backups in parts were held to clients' histories under every kind of fault. [The audit of 0.7.0](audit-of-0.7.0.md) has the counts.
  Those runs have up to five nodes and ten block servers, so they use the second follower, the shared connections and the gathered writes.
- An archive of three mirrors had no gap while it copied a base of 870 MiB.
- A root was rolled back by 10 s under a running archive, as one server and as three, with and without block servers. No node was admitted, and the archive failed its health check and recorded nothing.
  It went on once the right folders were back. After `--accept-older` it refuses the new database.
- Without an archive, block servers that were frozen during the rollback refused that root when they woke, and no node was admitted before or after.
- The stored folders and backups of releases 0.1.0 to 0.6.0 open whole.

## Leads

- A cut is what a power loss would leave. Of two commits that are both unconfirmed, it may have only the one that listeners later heard second.
- Seconds in which the root or the archive stood still are gaps, even if nothing committed in them.
- While three runs wait for the store, no cut is made. So a stall of the store becomes a gap after 384 MiB of log, though storage keeps 4 GiB. When a stream breaks, the moments that it had not recorded are lost too.
- With two archives in one place, a gap within one's record can hide the other's moment. This was only read.
- The whole-cluster workload did not notice `archive-copies-past-its-cut` in five minutes of seeds. The backup's own tests do. It now holds a restore to its moment's own time, and noticed the bug in one seed of twelve.
