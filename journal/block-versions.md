# Telling a lost write from one that was never made

In 0.1.0 a block that the disk zeroed read as "never written", and one that it rolled back passed its checksum. Both gave
wrong answers with no error, and so did a folder without its journal files. A block with a flipped bit had no known version,
so it refused the good copy that a node kept sending, until all of that node's writers were stuck.

## A table of versions

| Option | Verdict |
| --- | --- |
| Each version in its parent block, as in ZFS | Storage knows nothing of trees, and each write would reach the root. |
| A paged table, updated with each batch | At 2 TB every block of a batch has its own page of the table, so writes double again. |
| A snapshot of the table now and then | 2 GB each time, however little changed, and it needs free room. |
| A table in memory, a list of changes, and dirty pages written twice a lap (chosen) | 0.1% of the data in memory. Rule 2 and a mirror's catch-up need no reads. |

The others were set aside by this arithmetic, and not built.

Mirrors already had a list of writes, in a file with a sync of its own. It now lies in the staging file, so a lone server gains no sync
for each batch, and a mirror loses one.

The table can be lost just as a block can. A tree of checksums would need its pages written in order, and never in place. A sum
needs neither: each batch carries the sum of every block's version times a weight, and a restart, which reads the whole table anyway,
compares it. The sum doesn't say what is wrong, so the server then reads every block. If the sum still differs, two things were lost,
and it refuses to start. Accepting a table that is merely no lower would let a newer block hide an older one.

A place may hold a newer version than the table, if the staging file lost its last batches. The control record is saved before any log is
trimmed, so those batches are still in the logs. Such a block is recorded before it is served.

## The journal

The control record is saved when a segment is added, two segments ahead of need, so no commit waits for it. New segments are filled with
sound sectors in place of zeros. A torn write then never leaves a page that starts blank, and one that does was zeroed by the disk. A tail
that is rolled back to its earlier bytes is still the same as one that was never written.

## What it costs

Ferrowing ran on `55e6be5` and `57f17c6` in turn, for 10 s each: `baton up --threads 2 --cache 64MiB`, and `baton bench --accounts 500000
--connections 96`. The 32-core machine was shared with other work, at a load of 50 to 105, which moved the old version's own rate by a
factor of six or more. So these runs show no cost, and could not show a small one.

| Transactions a second | Pairs | Before | After | After over before, in each pair |
| --- | --- | --- | --- | --- |
| One server | 4 | 1,300 to 11,500 | 1,800 to 12,100 | 1.04 to 1.71 |
| Three mirrors | 10 | 1,100 to 6,700 | 1,300 to 5,400 | 0.65 to 2.83, with a median of 1.07 |

A commit does nothing that it didn't do before. A batch of blocks writes 4 KiB more on a lone server. In the background, the control record
is saved once for each 16 MiB of journal, and `versions` is synced once in 16,384 batches.

The table alone, with the 268 million entries of 2 TB, took 2.25 GB on the same machine. Writing all of it took 4.8 s, reading and summing
it at start-up 5.1 s, and a write to a random block 2.6 us.

## The control record

Two control files that were rolled back together still agreed, and the server noticed only if a journal segment had been reused since. Otherwise
it passed over the logs of the lives that the older record had not heard of.

| Option | Verdict |
| --- | --- |
| Each group of the journal names the last save (chosen) | A few bytes. It protects every commit, but not a save that no append followed, such as a life's admission, whose IDs could be issued again. |
| An empty group after each save | A change of view would wait for the journal, which a full disk or a backup's pause can stop. |
| A third file with the number of the last save (chosen too) | It is written beside the second copy, so a save waits for no further sync. |

If all three files are rolled back and no append has followed, the folder is as good as rolled back whole, which no server can know by itself.
