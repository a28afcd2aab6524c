# The commit as a state machine

## The problem

One async loop took batches, raced a tick against the quorum's futures, retried overtaken ticks, held the horizon and stamped leaves, all as methods of `NodeState`. Rules 17 and 18 rested on seven cells that callers updated.
Only random runs could test the order of these things, and every planned gain in round trips changes that order.

## What it is now

| Type | Decides |
| --- | --- |
| `Queue` | When a batch is taken, its phase, which round is answered, which commit a dependency waits for, the horizon's floor, and whether a commit that is given up is aborted |
| `Quorum` | Whom to ask, and when half have answered |
| `Debts` | What a connection's next reply waits for, from eleven events |

`Queue::step` returns one thing to do, and takes the time as an argument. The waiters are a type parameter, so the check runs the shipped code with numbers for clients.
Six methods left `NodeState`, for `Pipeline` and `Writes`.

The quorum became simpler on the way. A question is numbered by the last commit that it stands for, so an answer counts for all earlier ones, and each member needs only two numbers. The members are kept in the order of their answers, and so the one in the middle says how far the quorum has got.
There is no future, channel or table entry for each question any more. The messages are the same, so 0.8.0 answers them.

## The check

It keeps its own account of which call was sent when, and never trusts a round or a ticket. Its ten cases have 1.4 million states in all, and take 12 s.
Its first run found no bug in the protocol. One planted bug went unnoticed at first, because a later read in that script waited for the same commit.

It leaves out the pipeline's threads, and the order in which a batch's timestamps are handed to its waiters.

## What was missed

The aim was less code. It is 90 lines more, without the check: 638 lines came and 548 went. The steps and the events are types now, where they were calls, and seven planted bugs are new.
The file that has I/O and threads went from 472 lines to 337. Having callers name the events, in place of eight methods on `Connection`, would save about 40 lines, and was left for a time when their files are quiet.

## Where later work goes

| Work | Place |
| --- | --- |
| [A patient quorum](patient-quorum.md) | `Quorum::ask` alone |
| Calls that don't queue | `Queue::ticked` raises `answered`, and `take` may start a round with no batch |
| Reading at the last tick | `Queue::highest` is the candidate, and `floor` must hold it |
| Ticks and appends in one packet | The pipeline sees each `Step::Tick` and `Step::Serve` on one thread, and can hold the first for the second |
