# Reservable columns, and running a tail again

[The manual](../docs/hot-rows.md#reservable-columns) describes the result.

## The problem

Sent statement by statement with Zipf 0.9, sixteen machines made 690 transactions a second: a hot row was held across its client's round trips. [Additions](additions.md) served only pipelines,
and not even those whose second update had a condition, which is half of all payments that check for an overdraft.

## The roofline

A payment of five statements takes 5 round trips to its client, 2 for its commit, and about 2 for each update: a post and its flush, or the fetch of a cold leaf. That is 11, or 28 ms at 2.5 ms.
So 60,000 a second need 1,700 of 9,000 connections, if nobody waits for anybody. One row's limit is its cell: about 280 additions of 12 bytes, each there from its post until its fold.

## Measured

By the simulator's clock, with round trips of 2.5 ms, 8 nodes, 200,000 accounts and one of them in every payment. Each is one run of `additions::crowds`, and processor time doesn't count.

| | Payments a second | Round trips each |
| --- | --- | --- |
| 200 clients | 6,854 | 11.7 |
| The same, with a foreign key to the hot account | 6,846 | 11.7 |
| 800 clients, which fill the cell | 13,794 | 23.2 |

With 800 clients and 800,000 accounts, the hot account came first in every payment, or in half of them. That gave 12,294 and 13,728, and 17,208 and 17,498 once additions were [folded in any order](folding.md).
**So one row stays short of 20,000 a second at 2.5 ms.** Its rate is its cell's room over an addition's stay, and so should reach that at 2.1 ms. More would take a denser encoding, or room outside the cell.
An addition with a condition or a set column takes about twice the room. A post costs its holder a pass over the cell, whose time was not measured by itself.

## Decisions

**The holder only says which of three cases it is.** It knows bounds, but not which constraint they came from. If an addition can never hold, its sender reads the row and runs the statement's own expressions on that.
The error or the count is thus exact, and waits for what any read waits for. If they find nothing wrong, the row has changed, and it offers again.

**A doubtful addition waits with no lock.** Taking the lock would stop the very credits that could decide it. It waits for the largest open addition, where the search for deadlocks sees it, and offers again every 50 ms,
since any other may decide it. So a deadlock may be reported that a third transaction could still have resolved.

**A version of one's own may now lie on a commit that one's snapshot lacks.** That happens when a transaction locks a row that it has added to. Two things had relied on the opposite, and both were found by reading.
An update that had read the row by a scan skipped its re-check, and would have lost the others' amounts. A cursor would have seen them (`row/addition/absorbed.rs`).

**A foreign key joins its node's [lock group](lock-groups.md) without the leaf.** An open group proves that the row still has its key. Posting the `KEY SHARE` lock was the plan, but that would cost two round trips and a place in the cell.
On a contended leaf even a lone sharer founds a group, so a node takes the leaf from its home about once for each row and idle spell.

**Of updates that also set a column, the last to be admitted wins,** as it would under PostgreSQL's lock. The last commit can't, since old commits lose their timestamps. The greatest value would be simplest,
but serves only times, and would keep one from the future. A reader may see the later value before the earlier update has committed, so undeclared pipelines don't get this.

**A transaction's additions to one row are joined** unless a savepoint or a cursor lies between them. Otherwise two batches that pay from one account would fill its cell and deadlock.

**An index or a trigger doesn't forbid the setting.** Migrations add and drop those, and must not fail for it. Updates take their locks meanwhile.

## Running a tail again

| Option | Result |
| --- | --- |
| Lock the earlier rows late | Built first, and removed. Two pipelines that did so on one row deadlocked. |
| Run the whole pipeline again, in a new transaction | Not built. Its client may have been promised the first ID, and sequences and functions before the tail would run twice. |
| Roll back to a savepoint where the tail began | Chosen. A tail has no effect but its writes, and its replies are still in the buffer. |

This also replaced reservations, by which a pipeline had kept room for its second addition to one row, and the list of rows that it would have to lock later.
A lock on another row after an addition causes no rerun unless it ends in a deadlock. Otherwise one cold row that needs rounding would drain the hot one.
