# Foreign keys that write nothing

[The manual](../docs/internals/transactions.md#locks) describes the result, and rule 28 of [the architecture](../docs/internals/architecture.md) keeps it safe.

## The problem

A foreign key's check put a `KEY SHARE` lock in its parent's cell. That took the leaf from every node that read it. Nothing updates the merchants of the `api` application, yet their five leaves made 1,500 moves a second.
[Lock groups](lock-groups.md) help only a row that has several sharers at once.

## The roofline

A lock on a row that nobody deletes needs no message and no logged byte: a read of a cached leaf, and an entry in memory.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A lasting group for each row | It costs a write for each row and node, and a table of customers has too many rows. |
| A locker for a whole leaf | Every split and merge would have to carry it, in a new format. |
| A lock on the table that deletes wait for | A delete would wait for the sharers of other rows, and `NOWAIT` would fail for them. |
| The deleter asks each node who has its row | The answer is a second kind of holder, which lines, `SKIP LOCKED` and the search for deadlocks must all learn. One idle sharer would cost a bulk delete a round trip for each row. |
| One locker for a tree, which is turned into ordinary groups when a rival comes | **Chosen.** All waiting stays as it was. |

The lockers lie among the table locks, since old databases have no spare system tree. They are cut off into a leaf of their own, so that spreading one doesn't stall every statement.

A sharer that goes on to update its parent has read the leaf in vain, and waits for it twice. So after one has done that, the next 64 whose leaves are away fetch them for writing.

Each delete, and each `FOR UPDATE`, now reads one more cached cell.

## Measured

In `api` with direct connections to three nodes, blocks sent for each request fell from 0.82 to 0.30 by this change and the sequence's, in one run each on four cores. [The other figures](own-posts.md#measured) are of all changes together.

## How it is tested

Each of rule 28's four planted bugs has a story in `transactions/tests/transactions/blankets.rs`. Of the simulator's workloads, `additions` and `reservable` spread and lift blankets. The usual one seldom does, since it keeps deleting its parents.
