# Posts

[The manual](../docs/internals/hot-rows.md#posts) describes the result, and rule 24 of [the architecture](../docs/internals/architecture.md) keeps it safe.

## The problem

A `bigserial` key, or an index on the time, has every node insert into one leaf. Pipelines that only insert go to that leaf's home as errands, but a transaction that is sent statement by statement can't.
On eight nodes with 2.5 ms added to each round trip, such a transaction spent two thirds of its time waiting for blocks.

## The roofline

A leaf's visit to a node costs three messages and a flush, or about 2.5 round trips, and an insert waits for half of a round or more. So its wait grows with the number of nodes.
A change that is made at the leaf costs one round trip to the holder and one from there to storage, however many nodes there are. It could cost nothing, if its answer were awaited only at the commit.

## Result

32 quiet cores, eight nodes of one thread, 2.5 ms added, 64 clients that send statement by statement. The range of three runs of 6 s that alternated with `54cbf2c`.

| Transaction | Before, a second | With posts (`acb639e`) | p99 before, and with |
| --- | --- | --- | --- |
| One row, into a table with a serial key and an index on `(kind, time DESC)` | 721 to 742 | **2,109 to 2,137** | 127 to 133 ms, and 37 to 38 |
| Three such rows in one `INSERT` | 258 to 275 | **1,067 to 1,082** | 316 to 322, and 74 to 75 |
| Ferrowing with ordered IDs | 1,009 to 1,029 | **1,217 to 1,339** | 137 to 144, and **227 to 346** |
| A ledger that locks two wallets and stores running balances | 515 to 559 | 569 to 596 | 966 to 1,941, and 874 to 1,194 |

In the first row, a transaction sent 0.01 blocks where it had sent 1.17, so the edges stay put. Its 31 ms are about ten round trips: three to the client, one to the sequence, two for each of its two posts, and two for the commit.
The ledger's gain is about as large as the old range, and so proves little. Ferrowing's p99 got worse: the edge no longer holds clients back, so more of them queue at the hottest rows. Without added delay, the machine at hand was too noisy to show anything.

## Decisions

**Where to post.** The first plan was to post wherever a leaf is used often. But a post is a little slower than fetching a leaf that nobody else wants, and the index entries of a hot row are made one at a time, under its lock. So the
planner goes by the number of inserts that are waiting at a place on average. That needs no figure for the network. TPC-C's order lines, for one, were never posted.

**What to call the place.** A leaf's address is useless, since a hot run of inserts splits faster than the plan changes. The first plan was to name a run by its index's first column, which needs the catalog's help and lumps all districts of a
warehouse together. The fence that a run is heading for survives every split, and a stale parent shows it too. A tree's edge is the case with no such fence.

**When to wait.** An earlier trial asked whether its posts were durable only at the commit, and gave `40001` if the holder had died. A survivor's client must see no error, and a unique key that has been lost may be taken by then. So the statement waits.

**Pipelines that hold a row don't post.** A fetched leaf serves a whole chain of pipelines in microseconds, as each passes the row to the next. A post would add two round trips to every one of their holds. This was reasoned, and not tried.

**Who cleans up.** The sender tells the holder the outcome, with the keys. So the holder keeps no state, and a lost message costs only a question later.

**A key that the transaction has touched is never posted.** After a holder's death, the sender looks for its own ID in the cell. It could otherwise mistake an earlier row of the same statement for its post, and miss a duplicate.

**Key-share locks are not posted.** They were, in `1497e7a`, where a holder granted one if the row's key was settled and nobody had a conflicting lock. With three shared parents, on a busy machine, that took 709 and 1,025 a second to 1,222 and 2,288.
Lock groups then made 2,455 to 3,016 with no message at all, and left no queue from which a post would be planned. So `fd06da1` took them out. The commit before it shows how a second kind of post fits in.

**Not built.** A statement's rows go one by one until it has 32, and so make a post for each row and tree. One post can carry a run of rows already, but batches may report another of two bad rows than PostgreSQL does.

## How it is tested

Each of the seven planted bugs of rule 24 has a story in `transactions/tests/transactions/posts.rs`. The simulator's usual workload posts whenever it has the tiny limits, which three seeds in four do. In 500 fresh seeds, none failed. They had
7,399 splits by a holder, 492 refusals, 1,636 posts undone by a savepoint, and 101 holders that died with a post under way, 17 of them after storing it. In 150 seeds of the impatient workload, 33 posts outlasted their statements.
The three bugs that were also planted in random runs were each caught by seed 5: an early answer, an insert over a cell, and a savepoint that keeps posts.

[Additions](additions.md), and posts whose answers wait for the commit, came later.
