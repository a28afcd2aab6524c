# An application's defaults

Applications use serial keys with no `CACHE`, foreign keys to rows that they have just written, and indexes on columns that they update. On three nodes each of these sent leaves round the cluster.
[Blankets](blankets.md) deal with foreign keys to other rows.

## The roofline

A leaf's move takes three or four messages, a flush and a copy of 8 KiB, and the statement waits for it. A row's leaves don't depend on each other, so the least is one such wait for a row.
An entry in an index that is not unique needs none, and nor does a lock on a row that the transaction holds.

## The changes

| Problem | Change |
| --- | --- |
| An insert was posted so that its leaf could stay at home. But a foreign key then read the new child and locked the new parent, and a trigger read the new rows. | A read or a lock by key is answered from the post, until the transaction touches that key. A scan still reads its leaves, since those may have others' rows. |
| A foreign key's check fetched the leaf of a parent that the transaction had just updated. | The list of its writes answers, if it has that very key. So no new list is kept. |
| An update fetched the leaves of its old and new entries, and those are the hottest. | Both are posted, and only the commit waits. The holder refuses a delete if the cell has an intent that it knows nothing about. |
| A row's leaves came one after another. | The first write that has to wait asks for all the rest. A row that waits for nothing pays nothing. |
| Scattered keys in one leaf were named by either of its fences, so the leaf could have two homes. | The high fence's home takes them all. |
| A transaction stopped posting after four posts to a tree, even to four different leaves. | The limit is for each place. |
| Any draw on another node recalled a sequence's loan, so a hub that drew three values in four still asked for each, with rows locked. | The node that draws more than all others keeps the loan, and the coordinator passes the others' draws on. That costs them a second round trip, and so pays from one half up. |

## Not built

- **Drawing a routine's values ahead.** A value that is drawn before a lock is lower than the last holder's, and a ledger that reads its newest row by ID would be wrong.
- **Not waiting for a serial key's post.** The key may have been given by hand, and the error belongs to its statement.
- **Holding entries back until the commit,** so that an insert and a delete cancel out. It would add a round trip and a flush to every hold of a hot row.

## Measured

`scripts/applications/run.py --targets direct` on 32 cores, in three alternating runs of 6 s. The host was busy, and single runs of one program differ by up to four times. So in the first two sets only the counts are evidence.

All changes but the sequence's, and no blankets, against the commit before:

| | Before, a second | After | Blocks sent each, before | After |
| --- | --- | --- | --- | --- |
| `ledger` | 1,381, 1,542, 1,716 | 2,259, 2,444, and one that was not kept | 3.4 to 4.6 | 2.9 to 3.2 |
| `checkout` | 1,508, 1,592, 2,333 | 1,131, 1,527, 2,033 | 12.5 to 13.7 | 11.0 to 11.6 |
| `parcels` | 3,428, 3,613, 4,369 | 4,256, 5,616, and one that failed | 4.3 to 4.6 | 3.0 to 3.1 |

All of them, with [blankets](blankets.md), against 0.8.0. The medians' geometric mean is 1.2, where the target is 1.75.

| | 0.8.0, a second | After | Blocks sent each, 0.8.0 | After |
| --- | --- | --- | --- | --- |
| `ledger` | 1,496, 2,175, 2,195 | 1,926, 2,396, 2,649 | 4.0 | 2.9 to 3.5 |
| `checkout` | 1,602, 2,501, 2,611 | 1,705, 2,501, 4,064 | 11.9 to 13.4 | 9.0 to 10.5 |
| `parcels` | 1,890, 4,279, 7,882 | 5,420, 8,605, and one that failed | 4.4 to 4.8 | 2.8 to 2.9 |
| `wholesale` | 1,961, 2,883, 4,237 | 3,631, 4,599, 4,637 | 2.9 to 3.8 | 2.5 to 2.7 |
| `api` | 6,406, 18,853, 21,422 | 15,454, 26,367, 34,741 | 0.78 to 0.87 | 0.32 to 0.35 |

Nothing here should help `wholesale`, so its row shows the noise. The sequence's change has only its story, in which the busiest node stops asking. `ledger` then forwarded only half of its calls, so no node led.

One failed run had a duplicate of a random barcode, and the other's error was not kept, but it had lost about a third of a program's clients. pgbench seeds itself by the microsecond, and on that host 18 of 180 starts of three programs had equal seeds. The runner now avoids them.

The third set had a quiet host and distinct seeds, and all its data was correct. Its program also has the forwarding of `53ecf49e`, the stamps in place, and the wait for stamps that is described below and has been taken out.

| | 0.8.0, a second | After | Medians' ratio | Blocks sent each, 0.8.0 | After |
| --- | --- | --- | --- | --- | --- |
| `ledger` | 2,238 to 2,506 | 2,933 to 3,052 | 1.28 | 4.0 | 2.9 to 3.1 |
| `checkout` | 3,192 to 3,466 | 4,182 to 4,848 | 1.40 | 11.5 to 11.9 | 8.1 to 8.2 |
| `parcels` | 8,490 to 8,728 | 8,866 to 9,866 | 1.05 | 4.3 to 4.4 | 2.6 to 2.7 |
| `wholesale` | 5,057 to 5,254 | 4,980 to 5,222 | 1.00 | 2.7 | 2.3 to 2.5 |
| `api` | 29,824 to 31,236 | 34,337 to 38,832 | 1.30 | 0.85 to 0.88 | 0.31 to 0.32 |

The geometric mean is 1.20. `ledger` still forwards half of its calls, and each waits 15 ms for locks. In `wholesale` one node is full, and ticks are the longest wait.

What is left of `checkout` is mostly its random keys in unique indexes. Each needs its leaf, which is elsewhere two times in three.

## Stamps

A commit's stamp now changes nine bytes in place, if the cell has only that intent. It used to parse and encode the cell. The gain has not been counted.

A leaf that has left before its commit is fetched again for the stamp. The commit "Stamp a leaf that has left when it comes back" let it wait for 0.4 s. In two alternating runs on four busy cores, `checkout` sent 10.2 and 10.7 blocks against 10.0 and 11.6, and asked 1.6 questions against 1.2 and 1.4. That shows no gain, so it was taken out. The third set above, which came later, sent fewer blocks than the second, so a comparison on a quiet host may bring it back.
