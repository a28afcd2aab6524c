# Hot rows: send the work, and gather the rest

The baton and the counting of misses have since been replaced: see [placement](placement.md).

Three designs were built, and the last two work together. [The manual](../docs/hot-rows.md) describes the result.

## First: gather the leaves in order of address (`1acd967`)

A hot leaf goes round the nodes, and each visit costs a tick and a flush. That is cheap if a visit serves many transactions. It stops being cheap when
one of them locks the hot row and then waits for another leaf's round. Those behind it queue, their own prefetched leaves drift away meanwhile, and so each in turn
holds the row through a wait of its own. The queue never drains.

### The experiment

Transfers between two of 100,000 rows with an insert, in a closed loop, written against the key-value interface and run on simulated machines: 20 to 60 us
a message, 200 to 400 us a sync, and next to no processor time. The driver was not kept. The figures are commits per simulated second, so they compare protocols and
say nothing of real speed. The first row used 512-byte blocks, and the others 8 KiB.

| Design | 3 nodes, 64 clients, Zipf 1.1 | 3 nodes, 600 clients, Zipf 1.1 | 8 nodes, 256 clients, Zipf 0.9 |
| --- | --- | --- | --- |
| Prefetch, early lock release and fair queues | 7,600 | 9,300 | 15,400 |
| Also gather the leaves before the first lock | 17,900 | 15,100 | 13,700 |
| Also gather again after any wait, wake queued pipelines together, and keep leaves for 8 ms | 21,200 | 36,400 | 26,900 |
| **Also let a gathered pipeline take a free row without queueing** | **22,700** | **67,000** | **48,700** |

### What failed

- Gathering alone is bistable. It is fast until one queue forms, and that queue then feeds itself.
- Claims, which make row queues fair across nodes, are what kept those queues alive. They send the leaf to the claimant's node while others could have used
  it. A pipeline holds its row for microseconds, and the cache already takes nodes in turn, so it needs no claims to be fair.
- Keeping prefetched leaves for 8 ms without gathering them in order halved the rate on 8 nodes, since nodes then wait for each other in a circle. So only a
  pipeline that will commit gathers.

### Slow holders

On a busy machine a thread can lose the processor in mid-dash. Others then lock their first row and wait for its row, and the queue is back. So a pipeline also waits
for its rows to be free before it takes any. With machines paused now and then for up to 12 ms, and one statement in 300 followed by a 10 ms stall, that took 600 clients
from 11,400 a second to between 16,000 and 18,200, for limits on the wait of 20 and 100 ms. Without the stalls it changed nothing. A first version gave up gathering altogether when that wait timed out, and
fell to 3,900: those who gave up formed the very queue that made the rest give up.

Giving up on the leaves is as harmful. With payments and look-ups on 12 simulated nodes and 2 ms stays, giving up after 24 tries made 6,300 a second, and after 200 tries 55,000.

### Many nodes

With payments and look-ups from 2,000 clients on 16 simulated nodes (Zipf 0.85, slower links and syncs), a hot leaf's round outlasts 50 ms. Every pipeline then stopped giving way, and the
rate fell to 9,900. Waiting up to 1 s for a holder that is itself a pipeline brought it to 51,000, with a p99 of 420 ms.

Two other ideas were tried on 12 nodes, against 49,800. Gathering the hottest leaf last, by its version, made 8,200, and gathering it first 35,300. Leaving the index leaf of the first insert out of
the gathering changed nothing, and asked thirty times the questions.

### Starvation

The simulator then found a waiter that was overtaken for 9.5 s, by pipelines that held the row for longer than a dash should. A waiter now keeps its seniority when it
rejoins a gate, and becomes urgent after four setbacks and 200 ms. Counting the setbacks of everyone who was let through a gate made whole crowds urgent, and the rate fell from 18,000 to
5,600. Only the first waiter's count now.

## How we knew that it was not enough

On real processes, with 16 nodes and 2,000 connections flat out, Ferrowing made 2,700 transactions a second and one of them waited 28 s. With 9,000
connections at a fixed 20,000 a second, the slowest took 3.2 s with no fault.

The steps below were steered by single runs of `baton bench` against `baton up --nodes 16`, 7 to 12 s long, on a 32-core machine that was busy with other
work. The last four rows had one thread a node at real-time priority, and the others two. They show the direction and no more.

| Step | Commit | Connections | Thousands a second | Longest wait |
| --- | --- | --- | --- | --- |
| Before | `e1f8e9b` | 2,000 | 2.7 | 28 s |
| Errands | `572a047` | 2,000 | 2.9 | 17 s |
| Descents that don't wait for parents | `aadd395` | 2,000 | 28 | 7.9 s |
| Gather at the first row lock, and keep only what was fetched | not kept | 2,000 | 39 | 3.0 s |
| The baton | `fd2bcfe` | 2,000 | 49 | 4.7 s |
| The same | | 9,000 | 24 | 13 s |
| Lanes | not kept | 9,000 | 28 to 36 | 10 to 12 s |
| Turnstiles | `bb47f0a` | 9,000 | 48 | 5.3 s |

## The wrong guess

Errands changed nothing at first. Uniform keys were just as slow, at 4,700 a second, so the worst hot spot was not a row at all. Counting waits for each
block showed the ledger's inner blocks: every insert that stepped past an unposted split went to repair the parent itself, and so 16 nodes' worth
of clients queued for one block. A post also pinned the child, which kept a busy index leaf for as long as the parent took to come.

## Second: errands

With Zipf keys, the k-th leaf has to leave its home only when a transaction also needs a hotter one. At 60,000 a second that is at most about 25 times a second for
any k, where the hottest leaf is used 1,800 times. With an early form of the baton, all but switching errands off took 2,000 connections from 47,000 a second to 20,000.

The hazard was rule 19. These were weighed for learning the outcome when one party dies:

| Option | Why not |
| --- | --- |
| The home commits under the origin's ID | An ID names the log that decides it, and every reader of an intent relies on that. |
| The origin logs where it sent the work, first | A flush more before each errand, and the reply is still lost if the home dies after its commit. |
| Send only writes whose reply can be foretold | No `RETURNING`, and no reads. A hot account's recent entries lie in leaves that its home has just written. |
| **A receipt row, in the errand's own transaction** | One more row. It needs no new kind of record, and serves both deaths. |

A home by key would send the rows of one leaf to different nodes, so it is by leaf. One home for all hot leaves would move none, but that node would do a third of all payments.
Running a leaf's errands all on one worker was no quicker than spreading them.

## Third: the baton

Errands that time out, and transactions that can't travel, still meet on the general path, and that path could collapse. `transactions/tests/transactions/crowds.rs`
shows it in simulated time: 16 nodes, 1,000 pipelines and 16 statement-by-statement clients on twelve hot rows, for 2 s.

| Design | Pipelines' commits | Longest wait |
| --- | --- | --- |
| A baton for keeping leaves, but a pipeline that has waited long queues for its rows | 3,310 | 50 s |
| The baton for rows too | 3,493 | 3.6 s |
| Its node goes first at the masters, and a pipeline without it never joins a gate | 5,365 | 2.6 s |
| It gathers again after a wait | 6,768 | 2.5 s |

Keeping leaves in order of address can't deadlock, but a lower leaf's round is then sixteen of the higher one's. Once pipelines lost patience and
queued for rows, the same nesting came back one level up. A longer turn with the baton made things worse, which gave away a bug: after its leaf had split, a
pipeline queued for the left half behind its own linger.

## Overload

Every limit here is a time. With 560 ready clients on a worker, one turn of its loop outlasted them, guests timed out, and their clients came back to fight
for the leaves. Lanes alone did not cure that. Short turns did. Errands first shared the turnstile with the home's own clients, as one waiter among hundreds, and the
hottest leaf's clients then waited for the whole run.
