# Reading at the last tick

## The problem

At read committed, each query of a routine took a snapshot, and so a round trip to storage with its transaction's rows locked. A sale of ten lines waited 11 times. On one node, ticks were 2.7 of the 4.7 ms for which a transaction of `wholesale` waited.

The floor is no tick at all. The commit's own vouches for the reply.

## The design

A query first reads at the highest timestamp that its node has heard of. Whatever anybody had seen committed when it began is in the leaves, stamped or not. So if it meets no version that is or may be later, a new snapshot would give the same rows. Otherwise it starts again with a tick.

- **Only a running or aborted transaction of this node is passed over.** Another node's intent takes a question, which costs what the tick does.
- **A list of operators and functions allows it,** and any other use of the snapshot fails the attempt. So partitions, new enum labels and later features take the tick until somebody adds them.
- **Rows are held back until the last,** since a routine can't give back a row that it has acted on. So an attempt ends after 64 rows or 48 leaves, and that plan then goes without for 255 runs.
- **It doesn't hold the horizon.** It reads only newest versions, and a pruning mark fails it.

| Option | Why not |
| --- | --- |
| Go on at a later tick, if the leaves so far are unchanged | A busy leaf nearly always changes within a tick, and every operator's reads would have to be kept. |
| Also a pipeline's own queries | It was built. A pipeline then reached its commit with storage silent, where no timeout can end it, and `an_errand_times_out_while_storage_is_silent` failed. |
| Also a lone `SELECT` | Its reply waits for a tick anyway. That changes only if the proxy asks the mirrors. |

## Measured

`workloads/run --threads 12` on 32 cores, three runs of each build in turn, with no link-time optimization. Cells have transactions a second, as the median and the range.

| | `wholesale`, one node | Three, direct | `ledger`, one node | Three, direct |
| --- | --- | --- | --- | --- |
| Before | 10,810 (10,162 to 10,969) | 6,604 (4,550 to 6,923) | 10,208 (9,298 to 10,468) | 2,582 (1,966 to 2,652) |
| Queries with a `FROM` | 12,464 (12,345 to 13,083) | 7,188 (6,782 to 8,098) | 10,036 (10,029 to 11,106) | 2,476 (2,440 to 2,504) |

`wholesale` waited 0.86 ms for ticks, in place of 2.65. The ledger gained nothing, since its trigger's query is a subquery in an `IF`, and the list lacked the operator of a query with no `FROM`. The first test had missed that: its one such query came last, and so took the tick that the reply needed anyway.

With that operator, a hundred transfers in one transaction, each with its trigger, no longer take a hundred ticks. The ledger's rate was not timed again by itself.
