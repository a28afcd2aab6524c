# Publishing changes

A payments company needs every change on its event bus, and a way back to PostgreSQL. Both take PostgreSQL's logical replication, which assumes one log. Baton has one for each life, and those hold byte edits.

## The design

Transactions leave *notes*, a *round* merges them into one stored stream by their commit timestamps, and a slot is a position in that. [The internals](../docs/internals/feed.md) have the steps. These were set aside by reasoning, and not built:

| Option | Why not |
| --- | --- |
| Decoding the logs | They hold byte edits, and their length sets the pause after a death. |
| Merging for each slot | A slow consumer would hold the horizon. |
| Timestamps as positions | A transaction needs many, and monitors subtract them. |
| Ordering by a tick that is taken with the note | It needs no exact commit times, but holds each hot row's lock for another round trip. |
| Ordering by the cluster's clock | Safety would rest on a clock. |
| Deleting notes in the round's transaction | An old snapshot keeps the deleted rows, and a first copy is just that. Each round would pass all of them again. |
| One tree for all lives' notes | It is nearly empty, so all nodes would take turns with one leaf. |
| Notes in place, as receipts are | Cheaper, but rows get savepoints, recovery, stamps and long notes for nothing. |
| Descriptions made by the sealer, from an old catalog | A transaction with DDL needs its own anyway. So each note describes its tables, and nothing else reads the catalog. |
| Deciding what to capture from a cached list of publications | A statement can outlast that list. A table's definition is always fresh under its lock, and costs a writer one test. |

A note's key begins with the highest timestamp that its node had heard of. That is below its commit's, so a round that is cut short by its memory can stop reading early.

## Additions

At first a published table took no additions, so that each row in the stream was one that it really had. That cost reservable columns 64% of their rate. Now an addition leaves only its amounts in the note, and the round supplies the row. It reads the row once, as of just before the first such commit, and carries it through the others in commit order.

| Option | Verdict |
| --- | --- |
| The adder reads its row | It would fetch the hot leaf, and still not know which additions will commit first. Not built. |
| The round reads the row before each addition | Each read goes back through all later ones, which is quadratic in the lag. Not built. |
| Every update carries its stored row too, so that the round never reads again | It doubles the notes. An update only marks its key instead, and the next addition is read anew. |
| The sealer keeps the rows from round to round | It saves a read of each hot row every 20 ms, but must know of every change that leaves no note. It was [built later](a-feed-that-keeps-up.md), with short rows in their updates' marks. |
| The sealer spells the rows | Any node makes rounds, with no catalog. The sender spells them by a layout that the note has. |

Three things followed. A dropped tree must outlast the next round. A table that was out of its publications has had unmarked updates, so its definition counts such changes, and a new count ends a run. And rows must be short, or one transaction could fill the sealer's memory.

An addition that also sets a column keeps the lock: the last to be admitted wins, which need not be the last to commit. So does one to a table with an enum, whose labels the sender would need as they then were.

## Who reads the notes

The sealer used to read every life's tree, one after the other. It took each leaf from its writer, which had to take it back to remove the notes. Now each life reads its own, and sends them in one answer.

## Figures

`scripts/time_feed.py --seconds 3`, with 192 clients, a million accounts, and three nodes of six workers beside PostgreSQL 18 on one AMD EPYC machine of 32 cores. The release builds had no link-time optimization. *Before* is 76493723, and *after* has both changes above, which were not timed apart. Three figures are three runs, and one is a single run.

| Payments a second | PostgreSQL | Before | After |
| --- | --- | --- | --- |
| Hot accounts, no slot | 12,500, 13,800, 15,300 | 27,300, 29,100, 30,200 | 22,400, 30,900, 30,600 |
| The same with one slot | 13,500, 13,100, 15,100 | 21,500, 22,700, 23,300 | 18,100, 22,900, 23,700 |
| Even accounts, without and with | | 31,600 and 26,000 | 32,600 and 23,600 |
| Reservable, statement by statement | | 17,400 and 6,200 | 16,500 and 14,200 |
| Reservable, and setting a column | | 30,800 and 19,500 | 30,900 and 21,200 |
| Through one slot, from a backlog | 22,600, 21,700, 23,100 | | 289,000, 257,000, 250,000 |

| The lag's p99, in ms | PostgreSQL | Before | After |
| --- | --- | --- | --- |
| Flat out, hot accounts | 201, 43, 52 | 811, 751, 1,002 | 125, 222, 212 |
| At 70% of the rate with a slot | 10, 2, 4 | | 82, 44, 70 |
| The longest through a kill of the sealer | | | 544, 440, 529 |

The first *after* run shared its processors with other work. Before, the feed fell behind the writers at their full rate, and now it keeps up.

**A slot costs the writers 19% to 26%, and the aim was 10%.** The guess that locks on hot rows caused that was wrong for pipelines, which are forwarded to their rows anyway: even accounts cost as much. Only reservable columns gained. A payment logs 800 bytes with no slot and 1,970 with one, so blocks are also stored sooner. By its layout, two fifths of its note are the tables' descriptions. In a profile on four shared cores, the feed's own functions had about 6% of the nodes' time.

## What bounds the writers' cost

These are the nodes' instructions for one of Ferrowing's transactions, three quarters of which write. They were counted as `tests/instructions` does, with `baton-sim --counted-nodes N --counted-slot`, where one consumer reads the slot.

| | No slot | A slot, at a5afeb96 | With the changes below |
| --- | --- | --- | --- |
| One node, seeds 1 and 2 | 185,200, 187,400 | 266,300, 267,300 | 259,800, 260,700 |
| Three nodes, seed 1 | 494,800 | | 587,300 |

Three small changes took 6,600 off. By the profile, a smaller future for each append and a chunk that starts at its full size gave the round 4,300, room for a short note at its start gave about 1,300, and room for a `BEGIN` or `COMMIT` gave the sender 1,000. The other 74,600 on one node are:

| Step | Instructions |
| --- | --- |
| Spelling the rows and marks, of which 5,800 describe the tables | 15,500 |
| Storing the note as a row, and stamping it | 19,200 |
| The round, of which 6,100 read the notes and 5,600 compress them | 17,000 |
| Removing the note | 5,000 |
| Sending | 9,500 |
| The rest, such as the longer log | 8,400 |

**The aim is out of this design's reach.** Losing 10% of the rate allows 20,600 instructions on one node, and spelling and sending take 25,000 with no storing at all. On three it allows 55,000 of the 92,500, which is more to cut than the 30,300 that storing, reading and removing a note take on one. Notes in place and descriptions that are stored once could save some, but change the format and how savepoints work, and were not built. PostgreSQL's writers pay almost nothing because its log has the rows anyway. Its sender pays afterwards, and gives a tenth of Baton's rate.

## A connection that was lost once

On a crowded machine, `test_postgres_subscribes_through_kills` once lost its connection through the proxy during `CREATE_REPLICATION_SLOT`, before any kill. Its logs are gone. The proxy ends such a connection only when it stops, when the node hangs up, or when the node is evicted, cut off or silent for 2 s. The soonest of those is an eviction, after 250 ms. Freezing the node for 400 ms gave a connection that closed with no error, and 200 ms did no harm. Other sessions ride through that, so only this one would show it.

## What was seen

The cases that were written for the feed pass, with PostgreSQL 15 and 18 as subscribers and with Debezium 3.7.1. `every-write-is-streamed` assumes that an addition can be overtaken, so it was run with that transaction committing first.

Debezium needed no change. For 22 columns of different types and every kind of change, and for an incremental snapshot, its events have the same rows as from PostgreSQL 15. CI checks that, and runs it through kills, in about 40 s.

The simulator found one bug: the protocol library joins and splits a consumer's status messages, and the sender took each piece for one message. Its consumers seldom stop within a transaction, and missed the planted bug of rule 4 in as many seeds as ran in five minutes. So rules 4 and 5 have a test of their own.

One transaction of ten million rows, on two nodes with caches of 128 MiB, took a node to a peak of 247 MB with no slot. With one, the peak was 288 MB once it was sealed, and 312 MB once `baton follow` had read those 358 MB of stream and applied them to another database there. The follower's was 39 MB.

## What is left

- **The cost to writers.** Store each description once for a life, and not in every note. Remove sealed notes a leaf at a time.
- Additions that set a column, and those to tables with enums.
- Row filters, column lists, `TABLES IN SCHEMA`, `publish_via_partition_root`, `binary`.
- `baton check` gives up a damaged stream, but can't mend the leaf with the head and the slots.
- `baton follow` from Baton copies each table with one session.
