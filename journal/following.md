# Moving in from PostgreSQL

A payments company can't stop for a dump and a restore. It needs a copy that stays current, proof that the copy is right, and a cut-over of seconds. The aims were to apply three times as many payments a second as PostgreSQL's own subscriber, and to stop writes for under 5 s. **The cut-over meets its aim, and applying does not.**

## A command, and not a subscription

| Option | Verdict |
| --- | --- |
| `CREATE SUBSCRIPTION` in the nodes | They would keep another database's password, and choose which of them applies. It would serve one direction only. |
| A command that is a client of both sides | Chosen. The engine needs only `session_replication_role`, and the same program can carry changes back once Baton publishes. |
| Reading the schema from the catalogs | It would be a second `pg_dump`. The price of using the real one is that it must be installed. |
| An existing client library | `tokio-postgres` has no replication mode, and the replication crates only decode. Baton will have to encode too, so `pgoutput` does both. |

A guest of 0.8.0 takes any value of `session_replication_role` and fires the triggers anyway. So the setting is refused until the cluster is finalized.

## Applying

| Option | Verdict |
| --- | --- |
| One transaction for each of the source's | They would queue on the hot rows, with a commit's wait for each. Not built. |
| Sessions that each own some keys | Readers would see half of a payment. Not built. |
| Batches of whole transactions, reduced to one change a key, several open at once | Chosen. Each writes its own rows at once, and the shared ones in turn. An earlier trial of one such session did 28,000 payments a second, and a simulation with ten million accounts had 13% of the writes wait. |

Other unique keys can make overlapping batches clash, in a deadlock that no server sees. Keeping all such tables in order would always cost. Instead a lock timeout ends the clash, and those tables keep their order for the next minute.

## Figures

`HISTORY=2500000 PAYMENTS=480000 scripts/time-follow proxy:8 nodes:1 nodes:16 nodes:8`, at c21c531f, with PostgreSQL 18 and three nodes on one machine of 32 cores (AMD EPYC). The release build had no link-time optimization. Each cell has three runs. The first run reached its time limit of 190 s before its cut-over.

| Subscriber | Seconds to copy and index 3 million rows | Payments applied a second |
| --- | --- | --- |
| PostgreSQL | 15.2, 11.4, 11.4 | 21,100, 28,100, 24,900 |
| One node, 1 session | 7.5, 7.1, 7.4 | 20,700, 20,900, 21,100 |
| One node, 8 sessions | 4.7, 3.7, 3.8 | 22,300, 22,600, 22,100 |
| One node, 16 sessions | 3.9, 3.8, 4.0 | 20,700, 21,300, 21,600 |
| The proxy, 8 sessions | 4.1, 4.0, 3.8 | 14,200, 16,500, 16,500 |

The copy takes a third of PostgreSQL's time. Applying reaches 0.9 of its rate, and 0.66 through the proxy. At 4,000 payments a second, `--finish` took 0.6 s in both runs, of which 0.5 s is its watch for late writes.

The guess that overlapping batches would multiply the rate was wrong here: eight sessions gained 7% over one. There were two causes.

**The source's sender was the limit,** for both subscribers. It had a full core, and two thirds of that went to the kernel, since it sends each message by itself. A reader that pauses lets the source's kernel collect them. This is a bare reader of a backlog, on four shared cores, three times each:

| It pauses, once it has read all there is | Payments a second | The sender's kernel time for each |
| --- | --- | --- |
| Never | 39,400, 33,300, 39,600 | 13 to 18 µs |
| 5 ms | 43,500, 28,800, 39,600 | 14 to 23 µs |
| 10 ms | 37,300, 32,500, 45,800 | 12 to 19 µs |
| 20 ms | 61,200, 62,200, 67,900 | 7 to 8 µs |
| 40 ms | 57,400, 63,600, 61,200 | 6 to 8 µs |

So the follower pauses for 20 ms. A small receive buffer did not help reliably, and would cap the rate on a long link. The sender's own work is another 8 µs, so **one slot of PostgreSQL's gives about 2.5 times what its subscriber applies, and the aim of three is out of reach.** A second slot would decode the whole log again.

**The proxy spread the sessions over the nodes,** which then traded the same leaves. Now a session with `session_replication_role = replica` belongs on the oldest node. Moving it only after its first transaction was too late, since the first eight batches took seconds.

These runs had four cores, which builds were using too, and 160,000 or 240,000 payments. They show the proxy's gain. That of the pause showed only in the run that had cores to spare, where the source's sender was again the limit.

| Payments applied a second | Before (76493723) | After |
| --- | --- | --- |
| By the proxy | 9,100, 5,200, 4,900 | 33,400, 34,500 |
| By a list of nodes | 36,800, 32,800, 28,400 | 59,100, 30,600, 32,100 |
| PostgreSQL's subscriber, in the same runs | 24,400, 21,300, 20,900 | 26,600, 24,100, 20,800 |

### Where a payment's time goes

This is each process's processor time, since the follower can't run in the simulator, where instructions are counted. It is from three runs of `HISTORY=500000 PAYMENTS=240000 scripts/time-follow nodes:8` at fe6e0b84, with one worker for each node, on two cores of a busy machine.

| Process | µs for each payment |
| --- | --- |
| PostgreSQL's sender, for the follower | 13.5, 13.0, 13.0 |
| The follower | 4.2, 3.8, 4.5 |
| The node that applies | 30.1, 28.3, 33.2 |
| Storage | 4.1, 3.1, 4.5 |
| PostgreSQL's subscriber, in its place | 42.1, 36.2, 35.8 |

The sender is one process, so no subscriber can reach more than about three times PostgreSQL's, and only if that never waits. The node's share can be spread over its workers, and needs two or three of them at that rate. Its profile is flat: searching leaves and branches has 6%, and no other function over 4%. So there was no small gain to take.

One transaction of ten million rows took the follower to 36 MB of memory, in a development build.

## What the stream doesn't show

- DDL can change rows silently, as `ALTER ... TYPE ... USING` does. Each table's file and the versions of its columns' catalog rows are recorded, and the cut-over compares the tables in which those differ.
- Locking every table for the whole copy, as `pg_dump` does, would queue the source's clients behind any DDL. Each range checks the table's file instead, and a rewritten table is copied again.
- A comparison needs the target at exactly one position. Asking the running follower to pause there would need a lease. The comparing command takes its turn instead, by locks that end with it.

## What failed

- A frozen follower that held the progress row kept its successor waiting for ever. A new follower now ends the old one's sessions.
- `following` was printed before the slot was being read.
- Checking 500 tables one by one took 36 to 71 s, since each query of the catalogs in a transaction with DDL lists everything. Reading all tables at once took 8 s. These are development builds on a crowded machine.

## Not built

The way back rests on [Baton's own feed](publishing.md). `--finish` makes a slot on the target and a progress row on the source, which is why the stream's reader passes over the schema `baton_follow`.

`--source-lost` is refused, and the manual has the steps of a promotion by hand, since no command can know what the lost source's sequences gave out. A standby is better made from the archive, since a logical stream lacks DDL, roles, sequences and `baton_outcome`.
