# A transaction's own posted rows

## The problem

An insert is posted so that its leaf can stay at home. But a foreign key then read the new child and locked the new parent, and a trigger read the new rows. Each asked for the leaf after all.

## The decision

A read or a lock by key is answered from the post, if its holder has made it and the transaction has not touched the key since. Nobody else can see or lock such a row. A scan still reads its leaves, since those may have others' rows.

## Measured

The `ledger` application on three nodes behind the proxy, with 36 clients, in alternating runs of 6 s. One development build had a switch, and ran on three cores of an overloaded machine. The data was correct in each run.

| | Without | With |
| --- | --- | --- |
| Blocks sent for each transfer | 4.53, 3.35, 3.08 | 3.04, 2.50, 2.63 |
| Transfers a second | 342, 388, 490 | 366, 498, 527 |

Each pair favours it, but the medians differ by less than the old version's own range. So no gain is proved yet. The other applications were not run.
