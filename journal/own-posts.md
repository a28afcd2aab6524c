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

`scripts/applications/run.py --targets direct` on 32 cores of a busy host, in three alternating runs. These have all the changes but the last.

| | Before, a second | After | Blocks sent each, before | After |
| --- | --- | --- | --- | --- |
| `ledger` | 1,381, 1,542, 1,716 | 2,259, 2,444 | 3.4 to 4.6 | 2.9 to 3.2 |
| `checkout` | 1,508, 1,592, 2,333 | 1,131, 1,527, 2,033 | 12.5 to 13.7 | 11.0 to 11.6 |
| `parcels` | 3,428, 3,613, 4,369 | 4,256, 5,616 | 4.3 to 4.6 | 3.0 to 3.1 |
