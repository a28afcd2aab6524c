# Pipelines that queue behind each other for good

**The limit below was reverted.** [Additions](additions.md) and [their posts from a line](#lines-of-additions) then ended the problem for pipelines that only add, and [lines](lines.md#convoys) and [their order](#holders-go-first) for those that lock. Commit f573410 has its code and its tests (`overload.rs`). [An attack](#the-attack-that-reverted-it) found new waits and errors.

**The problem.** On 16 machines, 9,000 clients fell from 38,000 transactions a second to under 10,000, and stayed there. The hub had 5,000 errands waiting for row locks, and asked 29,000 questions a second.

A second of slow storage brought a like state about in the simulator, but only in some runs. A client that holds one hot account does it every time. Each pipeline gives way to it for 50 ms, and then takes its other row and queues.
Those rows get queues too, whose pipelines give up after a second and do the same. The queues then feed each other. A cell with a claim also hid its writer from the pipelines that were gathering.
That this is what happened on the 16 machines fits their counters, but has not been shown there.

## Trials

2,000 clients on 8 simulated nodes, with 20,000 accounts, packets that take 2.5 ms and syncs of 4 ms. Undisturbed, they reach 6,000 to 6,500 payments a second.
The hold begins in the second or third second and lasts 2.5 s. The figures are the payments of the eighth second, one for each seed tried.

| Design | Payments |
| --- | --- |
| As it was | 2,056 |
| Gathering sees the writer behind a claim | 348 |
| That, and 5 s of patience with other pipelines | 4,614 |
| Wait outside any queue of four, for 2 s at a time | 3,291 |
| Wait outside for 1 s at a time, and join after four such waits | 227 |
| Even a pipeline that has given up stays out of a queue of four | 1,971, 2,747 |
| **The same, and an errand stays at its home meanwhile** | 4,120, 5,155, 6,601 |
| The same with queues of 1 | 2,471, 6,370, 6,742 |
| 2 | 2,895, 6,192, 6,365 |
| 16 | 3,228, 5,006 |
| 48 | 2,383, 2,561 |

Any design that lets the crowd in after a short while refills the convoy. Errands that went back to their origins after 1.5 s mattered as much: each left a claim, and the row then went round all nodes with four payments in each turn.
Queues of two and four measured alike. The first guess was that errands give up their seats at the home too soon, but keeping those for 5 s made the one run that was tried collapse.

`overload::a_long_hold_of_a_hot_row_leaves_no_convoy_behind` counts the second that begins one second after the holder's commit. Over six seeds, that had 204 to 481 payments with no limit on the queues, and 4,522 to 6,698 with it.

On real processes with no long hold, the limit changed nothing that could be told from noise. With 3,000 clients on four nodes and eight cores, three runs in turn made 27,533, 26,207 and 15,983 a second without it,
and 26,467, 27,979 and 17,617 with it. The host took processor time from the third pair.

## Costs, and what is left

- The payments that need the held row still took up to 7 s in all, since those outside a convoy have no order.
- A pipeline waits for a convoy at a row that it has named but will not lock, for at most 10 s. If that row's holder waits for it meanwhile, one of them gets a needless `40P01`.
- An errand outside a convoy shows in `baton_lock_waits` only once it has gone back to its origin, after 10 s. A hold that long sends them all back, and was not measured.
- Statement-by-statement clients are not limited. Their two known slow cases in `hot_rows.rs` remain.

## The attack that reverted it

`sessions/bystanders.rs` has the stories. On one simulated node, a client holds row 1 and eight pipelines queue for it. Another pipeline names that row. The expected answers follow from PostgreSQL's rules, and were not run against it.

| That pipeline | With f573410 | Without |
| --- | --- | --- |
| Updates row 2, then row 1 `AND balance >= 500`, which is false | Waits 10 s | Answers within 1 s |
| The same, with a `lock_timeout` of 500 ms | `55P03` | Answers within 1 s |
| Locks row 1 `NOWAIT`, then updates it | `55P03` after 10 s | `55P03` within 1 s |
| Updates row 2, then locks row 1 `FOR KEY SHARE` | Waits 10 s | Answers within 1 s |
| Breaks a `CHECK` at row 2 before it comes to row 1 | `23514` after 10 s | `23514` within 1 s |
| Inserts a key and then runs the first story, and the holder inserts that key too | The holder gets `40P01` | Both succeed |
| Updates rows 2 and 1, with a `lock_timeout` | `55P03` from the statement of row 2, which is free | `55P03` from the statement of row 1 |
| Updates row 2, then reads row 1 or locks it `SKIP LOCKED` | Answers within 1 s | Answers within 1 s |

The cause is one: the rows that a pipeline gathers are a guess from its plans, and the limit made a long wait, a timeout and an edge of the search for deadlocks out of that guess. A debit that checks for funds is the commonest statement of a ledger.
No small fix was seen. A shorter wait refills the convoy, as the trials show. To leave out rows with conditions or weak locks would leave those debits unlimited, and would not help `NOWAIT` or the earlier failure.

A design that could pass, and has not been tried: let a pipeline run until it really has to queue at a convoy, and only then undo its earlier statements, wait outside and run again. An errand already runs again at its origin. The wait is then one that PostgreSQL has too.

Not tried: a cancel, `statement_timeout` (its story stopped at the `lock_timeout` before it), an eviction, and errands in `baton_lock_waits`. From reading alone, a waiter outside has no place that could leak.
The revert also takes back `exclusive_holder`, so a claim hides a row's writer from gathering again. By itself that change did not help in the trials.

## Function calls on sixteen machines

2,000 clients of the function payment fell to 740 transactions a second there, and stayed so. The simulator repeats that with 16 nodes and round trips of 2.5 ms, even after `d4acb498`.

**The roofline.** The hottest account is in 5% of payments. A call that has gathered its leaves holds it for microseconds, so the limit is the hub's cores, of which it needs about a third of all payments' worth. A call that has not holds it for 15 to 25 ms, which allows 2,000 a second.

A count of all waits that were made with a row locked showed that most holders had not gathered at all. They had no footprint.

| Change | Why | By itself |
| --- | --- | --- |
| Every run is sampled until eight have *ended* | Each worker learnt from its first eight runs, and then from one in 256. If three of those were stuck in the queue, all its calls ran unrouted and ungathered, and joined that queue. | Not enough: 2,900 a second after 6 s |
| Sessions that plan at once share one plan | Each had a footprint of its own to learn. | Measured only with the next |
| An errand stays as long as its line moves | After 10 s it went back to its origin and took the row there, which kept the wait over 10 s. | With 1,000 clients, both gave 35,000 from the ninth second on |
| A pipeline that holds one row steps aside at the next, to fetch its leaves | A function locks both rows and then updates them, so it needs the first leaf again. | 29,300 against 17,100 in the eighth second of one run |
| A line moves to the node that has its crowd after 16 turns | It took twice as many turns as it had waiters, each with a round trip to the keeper. | No gain in one run |
| Set aside: gathering sees a `FOR UPDATE` holder, and one behind a sign | | The convoy ended 2 s sooner in one run. It makes bystanders wait, and was not tried on machines. |
| Set aside: runs even in a slow line, if it is long | | No change |

The simulator has no processor time and no bandwidth, so the question for sixteen machines was whether the convoy ends there too, and what a real hub then allows. It ended after 10 s, and the rate was then 49,900 a second with a p99 of 102 ms. PostgreSQL made 10,500.
That build still counted its waits, and the books of its function and locking runs were saved but never checked.

A second run offered 25,000 a second from 4,000 clients, and 110,000 for 4 s. The surge began just as its own first queue ended. The backlog drained at 47,000 to 61,000 a second after a first second of 38,000. The run ended 4 s after most of it had, with a p99 of 2.8 s that was still falling.

**What is left.** Thousands of clients that start at once make their first calls before any footprint or home exists. Those take 6 to 10 s to drain, at a fifth of the rate, and do so again after the function is replaced.

## Lines of additions

Plain payments [fell into a convoy](bugs/line-of-additions-never-drains.md) on sixteen machines, though none of them needs a lock.

**The roofline.** A row's home takes about 250 additions in four round trips. A leaf that goes round takes one node's 32 turns in a hop of four or five, and each waiter needed two or three visits.

In the simulator, 3,000 clients paid on 8 nodes with round trips of 16 ms, and the second hottest of 100,000 accounts was locked for 300 ms about every 2 s. Each row is one run.

| Design | Additions that left the line in a second | Longest wait after the first five seconds |
| --- | --- | --- |
| Each fetches the leaf | 105 to 380, and the line never emptied | 5.9 s |
| Each is posted in its turn, and fetches the leaf if a lock refuses it | 190 to 260, and the line never emptied | 2.8 s |
| **It waits for that lock without the leaf, and the home asks how the lock has ended** | The whole line, of 400 to 470 | 1.8 s |

The second gained little because the 256 that have turns are all refused during the hold. With 800 clients that add to one row, which is locked three times, the longest wait fell from 3.9 s to 1.6, and half as many again were served.

**A wrong guess:** that the waiters were lockers, which should become additions. All but one were additions already.

**What is left.** Those that are refused before the line has its sign still fetch the leaf, which takes one round of the nodes. Most of the remaining wait is the locker's own, for that round and for the open additions.

## Holders go first

After [a long hold](bugs/convoy-outlasts-its-hold.md), the longest lines stood still, since their rows' holders waited in other lines. These are the payments of the third second after the hold among 2,000 pipelines that lock, in six seeds.

| Head start of a line's leader, and of any other holder | Payments |
| --- | --- |
| 1 s and none, as it was | 1,671 to 4,152 |
| 60 s and none | 2,574, in one other seed, which had made 2,246 |
| 60 s and 30 s | 5,043 to 6,167 |
| 10 s and 10 s | 5,079 to 5,949 |
| **3 s and 2 s** | 4,478 to 5,561 |

The least was chosen, since it is also how long others can be passed. It is only for pipelines, whose order is loose anyway. Statement by statement it gained nothing, and would depart from PostgreSQL's order.

## The first queue, again

[That bug](bugs/first-queues-pass-five-seconds.md) stays open, and none of this was kept. 2,000 simulated clients began at once to call the locking function, on 8 nodes, for two seconds. These are the longest waits, in four seeds, with holders going first.

| Trial | Seconds |
| --- | --- |
| As it is | 13.9 to 16.5 |
| Eight calls of a statement run on a worker until its footprint is learnt, and the rest wait for up to 1 s | 6.8 to 13.3 |
| That, and gathering sees a holder behind a sign or a `FOR UPDATE` | 9.2 to 13.0 |
| All that, a holder passes any line at a free row, and 10 s of patience with other pipelines | 6.8 to 11.0 |
| The same with 3 s of patience, and a sequence's first range of 8,192 | 5.5 to 10.0 |

The wait for a footprint gains, but only if it comes before the batch asks whether it dashes. It was set aside because it passes no test, and because a successor that has run no calls would make its first ones wait after a crash, which was not measured.

A count of the waits that were made with a row locked showed three causes:

- **The ledger's last leaf.** A call inserts last, under an ID that no footprint has. Each node's first range is 32 values, which get no leaf of their own, so that insert took 130 ms by a fetch and 28 ms by a post. Even 128 clients made only 200 to 270 calls a second. With a long first range that wait was gone, and the next took its place.
- **The entry's leaf,** which a call meant to post to and so did not gather. It fetches that after all once it has a hot row, in 100 to 150 ms.
- **Guests with no footprint.** A worker that has only errands learns from those, and they are the calls that queue. So a footprint should be the node's, and not a worker's.

Statement by statement, the longest wait was 14 to 15 s with any order. The hottest row's line has 300 waiters and moves at under 50 a second even on one node, and it stands still while its holder is in another line.
