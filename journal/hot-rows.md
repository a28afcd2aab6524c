# Hot rows: gather the leaves, then dash

A hot leaf goes round the nodes, and each visit costs a tick and a flush. That is cheap if a visit serves many transactions. It stops being cheap when
one of them locks the hot row and then waits for another leaf's round. Those behind it queue, their own prefetched leaves drift away meanwhile, and so each in turn
holds the row through a wait of its own. The queue never drains.

## The experiment

Transfers between two of 100,000 rows with an insert, in a closed loop, written against the key-value interface and run on simulated machines: 20 to 60 us
a message, 200 to 400 us a sync, and next to no processor time. The driver was not kept. The figures are commits per simulated second, so they compare protocols and
say nothing of real speed. The first row used 512-byte blocks, and the others 8 KiB.

| Design | 3 nodes, 64 clients, Zipf 1.1 | 3 nodes, 600 clients, Zipf 1.1 | 8 nodes, 256 clients, Zipf 0.9 |
| --- | --- | --- | --- |
| Prefetch, early lock release and fair queues | 7,600 | 9,300 | 15,400 |
| Also gather the leaves before the first lock | 17,900 | 15,100 | 13,700 |
| Also gather again after any wait, wake queued pipelines together, and keep leaves for 8 ms | 21,200 | 36,400 | 26,900 |
| **Also let a gathered pipeline take a free row without queueing** | **22,700** | **67,000** | **48,700** |

## What failed

- Gathering alone is bistable. It is fast until one queue forms, and that queue then feeds itself.
- Claims, which make row queues fair across nodes, are what kept those queues alive. They send the leaf to the claimant's node while others could have used
  it. A pipeline holds its row for microseconds, and the cache already takes nodes in turn, so it needs no claims to be fair.
- Keeping prefetched leaves for 8 ms without gathering them in order halved the rate on 8 nodes, since nodes then wait for each other in a circle. So only a
  pipeline that will commit gathers.

## Slow holders

On a busy machine a thread can lose the processor in mid-dash. Others then lock their first row and wait for its row, and the queue is back. So a pipeline also waits
for its rows to be free before it takes any. With machines paused now and then for up to 12 ms, and one statement in 300 followed by a 10 ms stall, that took 600 clients
from 11,400 a second to between 16,000 and 18,200, for limits on the wait of 20 and 100 ms. Without the stalls it changed nothing. A first version gave up gathering altogether when that wait timed out, and
fell to 3,900: those who gave up formed the very queue that made the rest give up.

Giving up on the leaves is as harmful. With payments and look-ups on 12 simulated nodes and 2 ms stays, giving up after 24 tries made 6,300 a second, and after 200 tries 55,000.

## Many nodes

With payments and look-ups from 2,000 clients on 16 simulated nodes (Zipf 0.85, slower links and syncs), a hot leaf's round outlasts 50 ms. Every pipeline then stopped giving way, and the
rate fell to 9,900. Waiting up to 1 s for a holder that is itself a pipeline brought it to 51,000, with a p99 of 420 ms.

Two other ideas were tried on 12 nodes, against 49,800. Gathering the hottest leaf last, by its version, made 8,200, and gathering it first 35,300. Leaving the index leaf of the first insert out of
the gathering changed nothing, and asked thirty times the questions.

## Starvation

The simulator then found a waiter that was overtaken for 9.5 s, by pipelines that held the row for longer than a dash should. A waiter now keeps its seniority when it
rejoins a gate, and becomes urgent after four setbacks and 200 ms. Counting the setbacks of everyone who was let through a gate made whole crowds urgent, and the rate fell from 18,000 to
5,600. Only the first waiter's count now.

## Not tried

Sending the pipeline to the leaf's holder would save the flush before each transfer. But two hot rows on two nodes still have to meet, and the outcome would be decided
by another life's log (rule 19).
