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
| A migration's step among 10,000 tables | Every relation was decoded and indexed again. | Unchanged ones are shared with the last listing. | 54 and 85 ms in place of 502. **It is still linear.** |

## Decisions

**A concurrent build trusts the absence of a trace.** To load the index first and then catch up would be faster still, but a unique index would refuse writers' rows for keys that had been freed meanwhile.
To check each entry against its row would read the table at random. So a writer that finds no entry to delete stores a deleted one, and the build's snapshot keeps that from being pruned.
If the key is another row's, the writer locks it. Otherwise that row could give it up and be pruned before the snapshot.

**Shortcuts come from a node's memory.** A spill can't wait, so it can't read older chunks, and pointers in the cell would enlarge every busy row. Reading neighbouring rows in step would still read all the history once.

**Pausing the scans of dead leaves did not rescue the queue.** Fetching empty leaves side by side, by itself, shed about 200 a second of 15,000. Tidying 32 at once as well gave 120, and 300 with a pause of 2 ms for each 64 dead leaves.
About one block moved for each leaf that was shed, which pointed at the parent.

## Still open

- **A migration's step** still scans the catalog's records, and a change of columns looks through all relations for holders of the table's row type. It needs a log of changed relations, and an index of those holders.
- **Version blocks are never freed.** A long snapshot leaves them for its node's later history, but no table can use them, and backups keep them. Beyond a small ring, they should come from a tree that is dropped once the horizon has passed it.
- **The newest row behind a dead load** is found only after a walk over the whole load.
- An update still waits for one leaf after another in a unique index.
