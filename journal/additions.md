# Additions

[The manual](../docs/hot-rows.md#additions) describes the result, and rules 25 and 26 of [the architecture](../docs/internals/architecture.md) keep it safe.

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

Three more alternating runs, of 4 to 11 s, compared `0b8ccd8` with `073547c`. The last two rows had a million accounts and 512 clients.

| | Before | With additions |
| --- | --- | --- |
| 16 nodes of one thread, 9,000 clients | 24.6 to 35.6, 3.7 to 4.7 s | 34.5 to 49.9, 0.52 to 5.0 s |
| 3 nodes of six | 55.5 to 62.2, 25 to 27 ms | 54.5 to 57.9, 34 to 35 ms |
| 1 node of twelve | 75.0 to 81.9, 13 to 14 ms | 76.3 to 80.8, 13 to 14 ms |

Two of those three starts still had a convoy. Offered 30,000, the 16 nodes had their hottest row held for 2.5 s. They served at least 23,000 meanwhile, and p99 was under 0.4 s in the fourth second after it.
A node was killed at about that time, and the books were correct. Twice the ceiling was not measured.

## Keeping convoys out

Two trials were simulated: 2,000 clients on 8 nodes, 200,000 accounts, packets of 2.5 ms and syncs of 4 ms. A client held the second hottest account for 2.5 s. Each is one run.

| Trial | Payments a second before the hold, at its end, and in the second after it |
| --- | --- |
| Additions only on leaves that the plan names. A refused post waits as an addition, and takes no lock | 2,200, 90, 370 |
| **Any pipeline that has to wait makes all its updates as additions, on cold rows too** | 6,600, 5,000, 7,300 |

The plan was right in the first, and that did not help. Pipelines that had begun before it held locks, each lock had to drain its row of additions, and the waiters held their cold rows meanwhile.
In the second, a waiter holds nothing that another payment needs.

On real processes, a pipeline still took a row for free if its holder was dashing on the same node. With one thread, such a holder can only be waiting, so locks crept back in during a start.
The rival must now let go during a spin, and the choice is made again before each statement. That was not enough: an addition that had split its leaf and then met a waiter was taken for unfit, and locked.
`c84af10` mends that. Sixteen machines then had no lock waits in three samples of 3 s, but the starts on one machine were not run again.

Making every such update an addition would be simpler still. It was not tried, since it would check a pipeline's plans twice and fold each cold row, where a dash needs neither.

## Decisions

Reservations, the late locks and the rule about conditions have since been [replaced](reservable.md).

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

## Result on sixteen machines

Sixteen nodes of six threads, one storage server and four clients had 8 cores each, 2 ms apart when idle, and lost up to four cores to their neighbours. There were 10 million accounts and 9,000 connections.
The program was `073547c` with the changes of `c84af10`, without LTO. **Each row is one run**, and the books were correct after each.

| | Seconds | A second | p50, p99 | The skeleton, with 8 KiB blocks |
| --- | --- | --- | --- | --- |
| Offered 60,000, from cold caches | 35 | 50,300 | 3.5 s, 11 s | |
| Flat out | 14 | 63,600 | 72 ms, 1.07 s | 161,000 |
| Flat out, with uniform keys | 12 | 109,200 | 74 ms, 0.22 s | |
| Offered 60,000, through two kills | 180 | 59,400 | 0.22 s, **7.8 s** | p99 of 105 to 121 ms, with no kill |

**So the ceiling is only just above 60,000, and that rate is not held with short waits.** The hub made 38,000 on such machines on another day. The rate never fell below 42,000 after the first second, and the backlog shrank as well as grew.
One kill was of the node that asked the most questions. A bystander waited at most 164 ms. Survivors' waits, of up to 11 s, include the backlog, and so don't measure the pause.

No node's link carried over 91 MB a second at about 55,000. The likely limit is the hottest row's home, which flat out asked 20,700 questions a second where most nodes asked about 1,200.
Each look-up there asks up to 15 nodes, and borrows an index leaf. That was not confirmed by its waits, nor was the cell's room measured. The next things to try are one round of questions for all readers of a snapshot, and one home for an account and its entries.
