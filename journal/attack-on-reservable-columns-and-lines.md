# An attack on reservable columns, folding in any order, and lines

A model that wrote none of it read [reservable columns and reruns](reservable.md), [slips](folding.md), glimpses, a commit's vouching for the next exchange, and [lines](lines.md).
Every find came from that reading. The loads found nothing.

## Finds

| Find | State |
| --- | --- |
| [`FOR KEY SHARE` missed pending additions](bugs/key-sharer-misses-additions.md), a wrong answer. | Fixed |
| A cursor got `XX001` once its transaction had added to a row of 1.3 to 2 KB, and rewritten it. | Its author fixed it meanwhile (84bc659e). |
| Two transactions that each added 400 times to one row got `40P01`. | The same (9f0611cd). |
| [A crowd that adds twice deadlocks for room](bugs/second-additions-wait-for-room.md). | Open |

## What held

Between 40 and 120 clients used four to six real nodes, a third of them through the proxy. They sent pipelines, some with a read in the same packet, and payments
statement by statement with savepoints, on 16 hot rows with checks, conditions or foreign keys. Others read at each level, locked rows, deleted parents, and took row,
advisory and table locks in mixed modes, some with timeouts of 40 or 60 ms. Nodes were killed, frozen, cut off, evicted and stopped. Four runs had three mirrors and
three block servers, which were killed and frozen too.

| Code | Runs | Transactions | Payments | Commits in doubt | Faults | Backups restored |
| --- | --- | --- | --- | --- | --- | --- |
| With lines, before slips and glimpses | 5 | 61,486 | 30,785 | 95 | 88 | 7 |
| 283e4036 | 5 | 78,888 | 31,872 | 99 | 106 | 6 |
| 7bcd1680 with fixes of the first two finds, and updates that set columns | 2 | 60,619 | 30,382 | 99 | 77 | 6 |
| With all three fixes | 3 | 59,797 | 27,095 | 29 | 64 | 6 |

- Every acknowledged payment was there, and no failed one. `baton_outcome` agreed with the ledger.
- Each read had every addition that was acknowledged, or seen by another read, before it began.
- Each snapshot's balances had the right sum, matched their ledger and its index, and were not negative. No child lacked its parent.
- The same books held in each restored backup, with all that was acknowledged before it.
- Clients that locked in order got no `40P01`, and no lock had two holders that conflict. No transaction took 25 s, though others locked in any order.

A control run with one forged update failed six of these checks. The machine was overloaded, so the bound of 5 s was not judged.

Over 30,000 random statements of one session, with cursors, savepoints, triggers, DDL and temporary tables, were also run with and without `reservable`. They differed in one way:
a `FOR KEY SHARE` whose own condition calls a function that adds to the row shows that row, and otherwise skips it.

## Leads

- `FOR UPDATE` waited 12 s behind a stream of `FOR SHARE`, with no fault. Newcomers join a row's sharers at once, which is PostgreSQL's rule too.
- A spill is logged even if its cell is then not stored, and `Trail::advance` remembers that chunk. If it has the row's first slips, a later shortcut may lead to it. A reader
  that had met the same slip higher up would count it twice. This was only read, and needs the slip to stay above four more chunks.
