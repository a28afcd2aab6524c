# One line for each lock

[The manual](../docs/internals/transactions.md#lines) has the rules.

## The problem

Each node queued its own waiters at a *gate*, and the gates queued by *claims* in the row's cell. Twelve repairs had added passes, urgency, express claims and standing back, and
[waits still passed 5 s](bugs/audit-waits-pass-five-seconds.md). Nobody knew the order of the whole queue. A claim was also a logged change, so a newcomer cost two flushes before it had done anything.

**The roofline.** In strict order, the longest wait is the sum of the holds ahead. A change of node costs the holder's tick and flush, and half a round trip for the leaf. Within a node it costs nothing.

## Choices

| Question | Chosen | Set aside |
| --- | --- | --- |
| Who keeps a line | The first waiter's node, and later the one that takes most locks | A node chosen by hash. Sessions that have met on one node would pay a round trip for each turn. |
| How a newcomer finds it | A sign in the cell, with an ID of the line's own that never commits | A sign that names only the keeper. In an earlier trial such a sign outlived its line, and hung a row. An ID is void by the rules that all locks have, and needs no new format. |
| Age | Since the transaction's first wait | Since its start. Waiters that have not waited before would then not come in PostgreSQL's order. |
| Ages across nodes | Each waiter says how long it has waited | Wall clocks differ, and storage's clock stands still while nobody commits. |
| A cycle through the line's order | It can't form at a row: the head holds back only those who conflict with the holder that it awaits | Breaking it after `deadlock_timeout` would make a foreign key's check wait a second where PostgreSQL doesn't wait. |

## Measured

All figures are from the simulator's clock, and from one seed unless they are a range. *Gates* is 6e148534.

| Test | Gates | First line (7a497106) | With passing |
| --- | --- | --- | --- |
| Eight nodes with syncs of 14 ms: longest wait | 0.42 to 0.75 s | 0.17 to 0.33 s | |
| The same with holders that take 20 ms | 18.8 s | 0.27 to 0.39 s | |
| The same with waiters that hold rows | 22.7 s | 0.27 s | |
| 1,000 pipelines on 16 nodes: commits (longest wait) | 12,017 (1.0 s) | 12,572 (0.7 s) | 12,840 (0.6 s) |
| The same beside 16 slow holders | 6,857 (3.9 s) | 6,456 (2.6 s) | 8,673 (1.8 s) |
| 28 pipelines on 5 nodes, beside 4 | 1,930 (0.23 s) | 1,515 (0.19 s) | 1,834 (0.18 s) |
| A crowd like the audit's, with slow messages: entries | 2,810 to 2,996 | 5,050 to 5,574 | 5,852 to 6,268 |
| Its longest wait | 5.7 to 9.9 s | 3.8 to 6.0 s | 3.5 to 5.3 s |

What each rule gains by itself was measured by switching it off in the first line, unless the row says otherwise.

| Rule | Measure | With | Without |
| --- | --- | --- | --- |
| Join by a hint, without the leaf | Longest wait, eight nodes whose waiters hold rows | 0.27 s | 10.9 s |
| Leave the leaf alone until the holder's commit begins | The same | 0.27 s | 4.5 s |
| The holder keeps the leaf until then | The same | 0.27 s | 3.1 s |
| Runs | Pipelines' commits beside slow holders, on 16 nodes | 5,434 | 4,561 |
| Several turns at once | The same | 5,434 | 4,838 |
| Stepping aside, in any line that has other pipelines | The same | 7,467 | 4,672 |
| A leader goes first for its leaves | Longest wait with slow messages, four seeds | 5.6 to 7.2 s | 5.9 to 9.4 s |
| No runs in a slow line | The same, ten and eight seeds | 4.2 to 6.7 s | 5.4 to 6.7 s |
| A pipeline with locks posts its inserts, added to that | Entries with slow messages, ten seeds | 5,878 to 6,138 | About 2,950 |
| Keeping the leaves after stepping aside, added later | Payments in the second second after a long hold | 3,204 | 2,372 |
| A pipeline that holds a row takes a free one, added later | The same | 4,389 | 2,372 |

## Real processes

Five nodes of four threads served 1,000 clients flat out, with a million accounts, on a quiet 32-core machine and without link-time optimization. The two programs took turns three times, for 9 s of which 5 count.
Cells have thousands of transactions a second, and p99 in seconds. The books were right each time. The newer commit has other changes too.

| `--payment` | Gates (b3e7d979) | Lines (06765832) |
| --- | --- | --- |
| `returning` | 52 to 58 (0.09 to 0.11) | 51 to 61 (0.09 to 0.13) |
| `function` | 14 to 30 (1.0 to 1.6) | 29 to 30 (0.74 to 0.83) |
| `function`, with `--hot-account` | 2.3 to 10.1 (0.46 to 3.4) | 7.6 to 9.2 (0.46 to 2.5) |

So the rates are within the old range, and only the function's p99 is better than that. A function's slowest call still takes 3 s. That was not traced. Unlike the pipeline, it inserts its entry with both rows locked.

## Convoys

`sessions/overload.rs` holds a hot account for 2.5 s, on 8 nodes. These are the payments of a second before the hold, and of one after it. Both seconds come one later in the last row.

| | 2,000 pipelines that lock | 500 clients with foreign keys, statement by statement |
| --- | --- | --- |
| Gates | 2,622 and 621 | 1,084 and 95 |
| First line | 2,625 and 1,822 | 808 and 461 |
| The same with no hold | 2,625 and 5,784 | 808 and 473 |
| With passing | 3,907 and 3,324 | 476 and 497 |

The pipelines are still warming up before the hold, so the row with no hold is their true ceiling. With passing unlimited, they were back at 5,000 a second one second after the hold.

The crowd still costs something. Over the eight seconds after those, 500 clients with foreign keys made 480 payments a second, and 2,000 made 360. [A later count](moving-sessions.md#long-queues) found no such cost once they are on one node.

## What the lines did not replace

| Meant to go | Without it | |
| --- | --- | --- |
| A gathering pipeline gives way to a row's holder | 2,000 pipelines that lock made 1,986 and 2,522 payments a second around the long hold, against 3,994 and 5,721 | Kept |
| A leader fetches a new row's leaves side by side | Its test in `hot_rows.rs` fails | Kept |
| A holder keeps its leaf until the commit | See above | Kept |
| An errand goes back to its origin | Not tried, since an operator can't see its wait at the home | [Only if its line stands still](convoys.md#function-calls-on-sixteen-machines) |

## Wrong guesses

- **That order was what the slow crowd lacked.** In strict order it still waited 4.6 to 6.9 s. A trace showed 240 ms for each turn, of which two thirds went on the ledger's last leaf or on waiting for others who were fetching it.
  Pipelines that held any lock never posted, and so took that leaf from its home. Letting only the leaders post made it worse, at 6.4 to 11 s.
- **That no pipeline need pass a line.** A queue of pipelines is slow because each has lost its other leaves by its turn. One that has just gathered them needs the row for microseconds, and loses them too if it queues. So passing came back, but only in a
  brisk or crowded line, and only until its head has twice found the row taken.
- **That a slow line has no use for stepping aside.** That rule kept a convoy slow for good, so a crowd is exempt from it.
- **That a holder should inherit the age of those that its run has passed.** Nothing changed, and it was dropped. A leader's head start of a second is within the noise too, and stays because an older test requires it.
- A limit on a run's time, making every taker a leader, and fetching all of a pipeline's leaves at its turn did nothing that stood out.
