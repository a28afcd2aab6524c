# Sequences in time order

## The problem

Each node drew a range of its own, so a later row could get a lower key, even on one connection. A ledger that read its newest row by ID gave a wrong balance, and a poller missed events.
PostgreSQL's values rise with time unless a `CACHE` is declared, and programs rely on that.

## The options

Only the last was built.

| Option | Why not |
| --- | --- |
| Pass the sequence's block from node to node | A flush for each visit, and a round of all nodes for each value. |
| Take values from storage's clock | They would have huge gaps, and no `INCREMENT`, `MAXVALUE` or `setval`. |
| One node has a durable range, and the others send it their draws in batches | **Chosen.** A draw costs one round trip and no flush. |

The oldest member is that node, since all members know who it is without asking. Its successor waits until every member has the new view, or an old answer could still overtake a newer one.
A round trip for each row would slow a bulk load, and a table whose inserts all run on one other node. So a node that draws alone is lent the range.

## The cost

Keys in one order all meet in an index's last leaf. So a pipeline that only inserts them is sent to that leaf's [home](placement.md), and three nodes insert no faster than one.
Payments that also update hot rows are not sent there, and fetch the leaf in turn. That has not been measured on separate machines.

With a `CACHE`, the first key of a new range belonged in the leaf that another node was filling, and had to catch that leaf as it split. Indexes are now cut at a range's ends before it is used.

`txid_current()` had the same fault, and now returns a tick.
