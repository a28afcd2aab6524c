# Costs that grew too fast

Each of these was linear or worse in something that only grows: a table, its history, the catalog or a crowd. Each has a test in sessions `growth` that counts work.
The times are single runs of optimized test builds on a machine with two to four busy threads for each core, so trust the counts and only large ratios.

| Cost | Cause | Change | Result |
| --- | --- | --- | --- |
| A statement that writes 4,000 of 3 million rows, with storage 1 ms away | It waited for one index leaf after another. | It fetches 64 at once. An update puts off its entries in indexes that aren't unique until it has that many. | 1.2 to 2.0 times as long as sixteen clients that share the work. An earlier run of release 0.6 had 5 to 10. |
| `pg_blocking_pids` for 300 and 3,000 waiters | Each call fetched all sessions. | Calls share a survey for ten times as long as it took. | 0.04 and 0.18 s. That earlier run had 0.13 and over 16. |
| `CREATE INDEX CONCURRENTLY` on a million rows, with a cache of 16 MiB | It locked and entered rows in the table's order. | It inserts a snapshot's entries in sorted order. | 14,469 blocks read or written, beside 19,768 for a plain build, in 3.6 times its time. That earlier run had about 900,000. |
| An old snapshot's read of 2,000 rows, each updated 600 times since | It read every chunk of each row's history. | Shortcuts. | It fetched 13 MiB in place of 96, and took 0.18 s in place of 1.8. |
| A job queue after a long report | Each merge of an empty leaf needed the parent, which three nodes took from each other. | A merge takes up to 128 leaves, whose locks come side by side. | 125 of its first 348 jobs a second, 30 s after the report, in place of 46 of 547. |
| Cleaning up after a scattered batch | Past 16,384 key ranges, neighbours were merged. | A transaction keeps 131,072 while memory allows. | The cliff is eight times further off. |
| A migration's step among 10,000 tables | Every relation was decoded and indexed again. | Unchanged ones are shared with the last listing. | 54 and 85 ms in place of 502. That was still linear. |
| The same | Each list scanned every record and copied every pointer, and a change of columns looked into every relation. | Relations lie on shelves of 512 OIDs, each with its own stamps and a set of what its relations use. | 3.0, 4.2 and 5.4 ms among 100, 1,000 and 10,000 tables, on a quiet machine. Before, on the busy one: 8.7, 21 and 95. |
| The newest row behind a dead load of 25 million | It read every leaf of the load. | Seals. | 0.26 s on a quiet machine. An earlier run of release 0.6 had 30.8. |
| The 590 MiB of history that a long snapshot left | Version blocks were never freed, and a restore wrote free blocks too. | The annex, and a restore that leaves zeros out. | The restored empty database has 9 MiB in place of 587. |
| The batch of the first row, after `CREATE INDEX` | A built leaf was full, so most inserts split one: 4,000 rows took 7,700 new locks. | A built index's leaves keep a sixteenth free. | 1.0 to 1.5 times as long as sixteen clients on the busy machine. Before, 3.4 there, and 3.6 on a quiet one. |
| The job queue again | A consumer passed 128 dead leaves in a turn, and a chore one, so 500 went each second. | A scan ends its turn at each such leaf. | All were gone in 15 s in place of 30, but another run was still slow at 30 s. So the sweeper also takes up to 128 leaves at once, in place of 32. With both, they went in 9 to 15 s, and eight runs had over a sixth of their speed back. Three that ran side by side on an overloaded machine had 9 to 16%, and one more ended with an error that was not kept. |

## Decisions

**A concurrent build trusts the absence of a trace.** To load the index first and then catch up would be faster still, but a unique index would refuse writers' rows for keys that had been freed meanwhile.
To check each entry against its row would read the table at random. So a writer that finds no entry to delete stores a deleted one, and the build's snapshot keeps that from being pruned.
If the key is another row's, the writer locks it. Otherwise that row could give it up and be pruned before the snapshot.

**Shortcuts come from a node's memory.** A spill can't wait, so it can't read older chunks, and pointers in the cell would enlarge every busy row. Reading neighbouring rows in step would still read all the history once.

**Pausing the scans of dead leaves did not rescue the queue.** Fetching empty leaves side by side, by itself, shed about 200 a second of 15,000. Tidying 32 at once as well gave 120, and 300 with a pause of 2 ms for each 64 dead leaves.
About one block moved for each leaf that was shed, which pointed at the parent.

**A seal lies in the tree itself.** The load had 400,000 leaves, and no scan reads those in five seconds from a disk. So a reader must know that a range has only the loader's rows, and every writer must be able to take that back.
A list of ranges in a system tree was designed first. It needed cleaning after drops and deaths, a rule for ranges that overlap, and a block that every first write of a loaded leaf would read. A parent is already on the writer's way,
goes with its tree, and is pinned by every merge. It has no room for the loader's ID, so the reader learns that from one leaf. The cost is one leaf in about 400, and a small record at each leaf's first change.
A reader doesn't report that one leaf to the sweeper, which would break every seal after the first read.

**The annex is a tree**, so that allocation, checks, damage and a crash need no code of their own. To punch holes for expired scratch blocks would have been less code in the node, but a hole is just what storage takes for a lost write.
With the annex alone the restore was still 598 MiB, since it wrote the freed blocks. Freeing reads each block, at 7,000 a second on the busy machine, so `VACUUM` now waits for it.
A restored database has no room reserved on disk for its free blocks. If that disk fills up, writes to them wait as any others do.

**A shelf has stamps beside the catalog's own.** An emptied shelf keeps its last stamp, so there may be many, and a look that finds nothing changed should read only one.

## Still open

- `DROP`, `RENAME` and the naming of a new constraint still look through all relations in memory.
- Only runs of ascending inserts seal. An index that a load fills in scattered order is stepped through.
- An update still waits for one leaf after another in a unique index.
