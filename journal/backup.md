# Backup

**Problem.** A backup must be consistent while 16 nodes write, go on through a node's crash, and suit 2 TB. There, at
60,000 transactions a second, it runs for an hour or more, and the cluster writes some hundreds of gigabytes of log
meanwhile. A restored database must still answer `baton_outcome` truly, and never issue an ID again.

## What to copy

| Option | Verdict |
| --- | --- |
| Rows at one snapshot, as `pg_dump` does | The snapshot lives on one node and dies with it. It holds the horizon back for hours, so old versions pile up everywhere. Outcomes are not rows, and every index must be built again. |
| Blocks at a snapshot, copied on write by storage | Not built. Every block that changes needs a second place until the backup ends, so a slow backup fills the disk. It needs a cut of the logs anyway, since stored blocks lag. |
| Blocks while they change, and the logs up to a cut | Chosen. Nodes take no part, and storage keeps only the log that is not copied yet. |

The first and the last were measured at 334aed1, on Ferrowing with 5 million accounts (1.2 GiB) and no load. The 32-core
machine was busy with other work, so only the ratios count. Each is one run.

| | Out | Back in | Size |
| --- | --- | --- | --- |
| `pg_dump`, and `psql -f` | 20.8 s | 81.7 s | 1,048 MiB, not compressed |
| `baton backup`, and `baton restore` | 5.9 s | 1.7 s | 78 MiB |

Ferrowing's rows are mostly padding, so real data will compress far less. Nothing near 2 TB was run. The largest restore
had 1.9 GiB of blocks and six runs of changes, and took 381 MiB of memory.

## Who replays the logs

The first plan was to put the logs in the restored folder, and let the ordinary cold start recover them. Recovery keeps
a dead log in memory, which suits 12 s of it and not an hour. Replaying batch after batch into the folder needs little
memory, but a random read and write for nearly every change.

So the backup sorts each 128 MiB of changes by block, and the restore merges those runs with the blocks, which are in order
too. It is one sequential pass. It also finds any gap in a block's versions, and so `--verify-only` proves that a backup
restores without the room for it.

## The cut, with mirrors

One server can read the ends of all logs at one moment, and that is what a power loss would leave. Three cannot. Mirror A is
read; an append is confirmed by A and C; another node builds on it; and mirror B, which lacks the first append, is read
with the second. Neither the longest nor the shortest of the copies is then consistent.

Nodes could pause their logs and say where they are, but then a backup would need them all alive, and a second way for
when they are not. So the mirrors pause their confirmations for one round trip. The simulator catches the version without
the pause (`backup-cut-without-a-pause`), and the one that trusts a single mirror's blocks (`backup-reads-one-mirror`).

Two more things came with mirrors. A copy of a living log can end with appends that a fence later cuts off, so the backup
takes only what an unsealed majority holds. And a decree forgets a log's end at its retirement, which can come within
milliseconds, so a hold keeps that too.

## Transaction IDs

A restore forks the database. The original goes on admitting lives, and a client may ask the restored database about an ID
from one of them. The backup cannot know how many there were.

| Option | Verdict |
| --- | --- |
| Go on from the backup's last life | The very next transaction can take an ID that the original has issued. |
| Number lives by the clock | 2^24 lives last 32 years at one a minute, and a cluster admits 16 in its first second. Two restores in one quarter of an hour would collide. |
| Count restores in the backup's place | That may be read-only, and two backups of one database would not share a count. |
| Skip 65,536 lives, and up to as many again at random | Chosen. The first part clears the original, and the second makes two restores unlikely to meet. |

## What the day-to-day tests found

A rolling restart under load reported commits as failed that had succeeded. A leaving node sent `57P01` right behind a
commit's reply, and Rust's blocking driver returned that error in place of the reply. It now comes in answer to the next
statement.

A store that was down for five seconds ended a backup, because the library's ten retries take about four. And a node that met
a newer format joined, failed and joined again for ever. Both are fixed.
