# Additions

[The manual](../docs/hot-rows.md#additions) describes the result, and rules 25 and 26 of [the architecture](../docs/architecture.md) keep it safe.

## The problem

A payment locked two accounts, so hot leaves had to share a [hub](placement.md), which ran a quarter of all transactions. Sixteen machines made 38,000 a second of 60,000, and could fall into a [convoy](convoys.md) for good.

## The roofline

Skew should cost nothing, so the roofline is the rate with uniform keys. At 60,000 a second and Zipf 0.9, the hottest of 10 million accounts gets 1,900 updates, 950 index entries and 400 look-ups a second.
A post costs its holder an edit and two messages, and moves no block. A pending addition takes about 13 bytes of a cell's 4,000, from its post until its fold, which is six or seven round trips.
So one row can take about 40 additions for each round trip: 4,000 a second at 10 ms.

## Result on one machine

32 quiet cores, 3 million accounts, flat out, no LTO. Thousands a second and p99, as the range of three alternating runs of 7 to 13 s, without their first 2 to 5. The books were correct after each.

| | Before (`f67b67a`) | Entries wait for the commit, alone | With additions, first version |
| --- | --- | --- | --- |
| 16 nodes of one thread, 9,000 clients | 32.2 to 38.4, 3.9 to 4.5 s | 26.0 to 38.2, 3.5 to 5.3 s | 32.9 to 45.0, 0.65 to 5.2 s |
| The same with uniform keys | 50.3 to 54.1, 0.22 to 0.23 s | | 42.2 to 56.4, 0.21 to 3.8 s |
| 8 nodes of two, 4,000 clients, 3 ms added | 36.9 to 41.6, 0.98 to 1.09 s | | 40.1 to 45.9, 0.49 to 0.54 s |

- **Deferred entries gain nothing by themselves.** A payment that locks a hot row still fetches its index leaf, so almost nothing was posted.
- With additions, a transaction sent 0.07 errands in place of 0.35, with 0.3 posts and 0.3 questions. Most questions are a look-up's, about open additions.
- **Two of those three runs began with a convoy of 10 s or more,** as [below](#keeping-convoys-out). One then made 52,000 with a p99 of 0.5 s, beside 56,000 with uniform keys.
- One uniform run had waits of 5 s in its first six seconds, while the host took cores from it. The cause was not found.

## Keeping convoys out

Two trials were simulated: 2,000 clients on 8 nodes, 200,000 accounts, packets of 2.5 ms and syncs of 4 ms. A client held the second hottest account for 2.5 s. Each is one run.

| Trial | Payments a second before the hold, at its end, and in the second after it |
| --- | --- |
| Additions only on leaves that the plan names. A refused post waits as an addition, and takes no lock | 2,200, 90, 370 |
| **Any pipeline that has to wait makes all its updates as additions, on cold rows too** | 6,600, 5,000, 7,300 |

The plan was right in the first, and that did not help. Pipelines that had begun before it held locks, each lock had to drain its row of additions, and the waiters held their cold rows meanwhile.
In the second, a waiter holds nothing that another payment needs.

On real processes, a pipeline still took a row for free if its holder was dashing on the same node. With one thread, such a holder can only be waiting, so locks crept back in during a start.
The rival must now let go during a spin, and the choice is made again before each statement.

Making every such update an addition would be simpler still. It was not tried, since it would check a pipeline's plans twice and fold each cold row, where a dash needs neither.

## Decisions

**A statement waits for its addition's answer.** Its count and its errors are then exact, and locks are taken in the client's order. To post during the prefetch would save two round trips, but would act on a guess.

**Bounds stay in the cell.** A first design checked only a newcomer's own. But a plain debit that commits ahead of a conditional one would then take the balance below that one's bound. A `CHECK` need not be stored, since every addition brings it.

**A pipeline reserves its later additions to the same row.** If the second were refused it would need the lock, and two such pipelines would deadlock. To lock such rows from the start would drain the hottest account 25 times a second, for payments to itself.

**A condition is a read to the updates before it.** At first it was not. Two pipelines then added to one row, each credited an account, and each found the other's account too low to debit. No order of that row's lock explains
two counts of zero. So a payment whose second update has a condition now locks its first row, and goes as an errand as before. A missing row is the same kind of read, but can't be foreseen, so it takes those locks late.
The better cure is to undo the pipeline when either happens, and run it again with locks, as a declined errand is. Its replies are still unsent, but its requests and its promised ID would have to be kept. That is not built.

**An addition can't also set `updated_at`.** The last commit must win, but a timestamp is forgotten once the horizon has passed it. After a crash, two unfolded commits could change places. So Ferrowing's moves still go as errands, which need no hub.

**Endings stamp nothing.** The log has a cell's bytes from its first change to its last, so a stamp in the middle beside a new addition at the front would log kilobytes. The holder remembers the verdict, and folds 16 or more at once.

**A full cell makes a post wait at the holder.** A refusal would take the leaf away from the node that is folding it.

**Not built.** An account's index leaf has a home of its own, so a look-up borrows it. Posts of one payment go in turn. `reservable` needs a column's setting and a call of `Offer::new`:
a transaction's own additions, savepoints and a later lock of the same row already work, and have a story.

## How it is tested

Escrow is checked for every sequence of four additions, against every order of commits. The cell is checked against a list of commits at every snapshot. Each of 16 planted bugs has a story.
In 150 seeds of `--workload additions` none failed, with 23,585 rounds, 3,881 waits for room, and 79 holders that died with an addition under way.

An earlier seed stalled in deadlocks on 512-byte blocks, among ordinary updates too. Ten nodes' lock groups could leave such a cell no room for a write, and still not count as a crowd. They do now.

`a_pipeline_that_waits_for_its_leaves_goes_to_a_home_that_one_gets_meanwhile` used a plain addition, which no longer goes as an errand. Its update now reads the row, with the same assertions.

## The question for separate machines

One machine has no link to fill, and its round trips don't stretch under load. So it can't say whether 16 machines hold 60,000 a second without a hub,
nor whether one cell has room for the hottest row's additions when a round trip takes 10 ms.
