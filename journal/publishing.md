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

A table that is published takes no additions, so each row in the stream is one that it really had.

## What was seen

The shared cases pass, with PostgreSQL 15 and 18 as subscribers and with Debezium 3.7.1. `every-write-is-streamed` assumes that an addition can be overtaken, so it was run with that transaction committing first.

The simulator found one bug: the protocol library joins and splits a consumer's status messages, and the sender took each piece for one message. Its consumers seldom stop within a transaction, and missed the planted bug of rule 4 in as many seeds as ran in five minutes. So rules 4 and 5 have a test of their own.

One transaction of ten million rows, on two nodes with caches of 128 MiB, took a node from 194 MB to a peak of 363 MB. That was a debug build on a crowded machine, so its times say nothing.

## What is left

- **The rates.** Nobody has timed the cost to writers, the rate of reading or the lag against issue 62's targets.
- **One failure is unexplained.** On a crowded machine, `test_postgres_subscribes_through_kills` once lost its connection through the proxy during `CREATE_REPLICATION_SLOT`, before any kill. Its logs were gone, and over 200 more tries of that step passed. The proxy ends such a connection when it finds a node silent, which would fit, but nothing shows it.
- `--finish` keeps a slot for the way back by default, so a moved database takes no additions until `--abandon`. That holds until the next item is built.
- Additions on published tables. Record the terms, and have the round apply them to the row as of the last round, in commit order. One that also sets a column must keep the lock.
- Row filters, column lists, `TABLES IN SCHEMA`, `publish_via_partition_root`, `binary`.
- `baton check` doesn't mend the feed's trees. Damage to a note loses the slots, and damage to the head stops the feed.
- Debezium runs only in its shared case, and not in CI. JDBC's and npm's own clients were never tried.
- The comparison of forms has no published table.
- `baton follow` from Baton copies each table with one session, and no rights on the database itself, for want of `aclexplode`.
