# The blocks' chain

## The problem and its roofline

On [sixteen machines](where-the-time-goes.md) at 40,000 a second, a transaction of 0.9.0 waited 21 ms for blocks and 8 for questions. Whole blocks were nine tenths of a node's traffic, and checkpoints most of a mirror's.

A fetch is three hops: to the master, to the holder and back. A transaction can ask for all its leaves at once, so the limit is a round trip and a half. That was 8.6 ms in the stretch below.

**The questions for separate machines** were which hop is slow, how many fetches come in turn, and what a byte and a packet cost. Loopback shows none of that. Builds with timers, and with knobs that changed under one load, answered them, and were not kept.
They ran on sixteen nodes and three mirrors, before the commit's second tick was cured. Each figure is **one stretch of 5 to 12 s.** With no knob set, the p50 ranged from 81 to 118 ms on the first set of machines and from 56 to 67 on the second, so only the timers and the counts can show a small gain.

## Each hop

| Mean, in ms | At 40,000 a second | Flat out, at 76,000 |
| --- | --- | --- |
| A link's round trip | 5.7 | 7.4 |
| **From a request to its handoff** | **14.0** | **23.9** |
| Three hops on the network | 8.6 | 11.1 |
| Three waits for the pace | 4.4 | 7.6 |
| At the master, behind other requests or for sharers to drop their locks | 2.2 | 4.8 |
| At the holder, for its own users | 0.6 | 2.0 |
| For the holder's flush, which only 4% and 8% need | 0.3 | 0.9 |

The parts add up to more than the whole, because some hops stay within a node and the master's mean includes loans. So one fetch was within twice its limit. The rest of the wait was fetches and questions in turn:

| At 40,000 a second | Share | What came in turn | Whole wait, ms |
| --- | --- | --- | --- |
| A write of cold rows | 40% | One fetch | 58 |
| A payment with a hot row | 21% | A fetch, and then a post of 18 ms | 73 |
| A look-up of a cold account | 19% | **The account's leaf, a tick, that leaf again, and the index's leaf** | Usually 69 |
| A look-up of a hot account | 5% | An errand, a tick, one or two rounds of questions, and the ledger's leaves | About 120 |

## Reads fetched their leaves twice

A pipeline's leaves were fetched before its snapshot was taken. A leaf that another node is changing comes as a loan, which serves no later snapshot, so the copy was thrown away. The second loan of one version makes a leaf shared, and its next writer then waited a round trip for the sharer to drop it.
A backward scan's leaf was not foreseen at all.

A batch that only reads now takes its snapshot first. It then fetches all its leaves side by side, and keeps them for its statements (`167fbcf3`).

| Adjacent stretches, for each transaction | Before | After |
| --- | --- | --- |
| Fetches in turn for the usual look-up | 3 | 1 |
| Cold look-ups' wait for blocks | 4.8 ms | 2.6 ms |
| Writes that first had sharers dropped | 0.14 | 0.06 |
| Blocks sent | 2.30 | 2.16 |
| Blocks sent, flat out | 2.33 | 2.20 |

The p50 was 76 ms before and 62 after, and the rate flat out 94,000 on both sides. Neither says anything beyond the noise. The tests in `sql/tests/sessions/foreseen_reads.rs` count the loans and the hops.

## Checkpoints cost syncs more than bytes

With no checkpoints, the p50 fell from 82 ms to 62, and a flush from about 7.5 ms to 5. But a flush was as slow beside 5,000 blocks a second as beside 26,000. A mirror began a batch as soon as it had one block, and so made 500 to 900 batches a second, each with three or four syncs. The journal's syncs queued behind those.

| At 40,000 a second | Blocks a second | Batches a second | A journal's write and sync, µs | A mirror's process, cores | Its disk is busy |
| --- | --- | --- | --- | --- | --- |
| As released, three stretches | 11,000 to 14,000 | 690 to 930 | 425 to 545 | 2.1 to 2.8 | 78 to 84% |
| **A batch every 15 ms, unless one is full** | 10,700 | 90 | **293** | 1.8 to 2.2 | 58 to 61% |
| That, with 4 threads that place blocks in place of 32 | 12,500 | 105 | 286 | 2.0 to 2.2 | 70 to 77% |
| Only the 4 threads | 11,400 | 780 | 373 | 2.2 to 2.5 | 83 to 85% |
| Each mirror writes in its own third of 60 ms | 12,100 | 140 | 307 | | |
| Hardly any writes | 200 | 150 | 237 | 1.7 to 1.9 | 50 to 52% |

Flat out, a spacing of 20 ms took the journal's time from 530 to 860 µs down to 440. A node's flush gained about 0.7 ms at 40,000. No change of the p50 or of the rate stood out from the noise.

The spacing was kept, at 10 ms, which was not timed by itself (`84b9f56a`). It applies only while appends are coming. A full request or a mirror's own copying ends it, so a node with a backlog is not held up. A node that evicts a few blocks at a time now waits up to 10 ms longer for each write, within the eighth of its cache that it keeps free.
Fewer threads would bring back [the slow disk's limit](storage-pace.md). Turns gained no more than the spacing, and need the mirrors' clocks to agree.

**Keeping blocks dirty for 36 s in place of 12** cut the writes by about two fifths, in waves, and left the journal's time at 515 to 630 µs. It would triple the log that a recovery must announce, so it was dropped.

## Wrong guesses

| Guess | Trial | Result |
| --- | --- | --- |
| The pages' bytes slow the links. | Each page was sent with 8 KiB of padding. | A node sent 122 MB a second in place of 74. A handoff took 15.7 ms, between 14.6 and 16.4. |
| The pace takes a risen round trip for a queue, and is pure delay. | No pace | A node sent 27,000 packets a second in place of 11,000 to 15,000, and a handoff took 18 ms. Flat out, the round trip rose from 7 ms to 16. |
| | Half the pace | A handoff took 14.4 ms, after 15.1. |
| | 1.6 times the pace | It took 15.9 ms, between 11.6 and 13.3. |
| Lock messages should skip the pace. | They did, alone and with the questions. | The pace of the rest rose to 5 or 6 ms, and a handoff took 19. |
| A busy worker's 600 µs add up. | None | No difference |
| The holder's flush is in the way. | Pages left without it, which is unsafe. | No difference |

So these machines are short of packets, and the pace is near its best. Nothing was built to save bytes:

- An account's leaf has only 180 bytes of free space on average, and an index's leaf 2,800.
- Where the requester had an older copy, it differed by 1,800 bytes in an account's leaf and 600 in an index's. That is worth another look where bandwidth is the limit.
- Compression would [leak data through lengths](bugs/lengths-leak-data.md).

## What stands in the way

With the commit's and the hot rows' changes too, a transaction waits 10 to 11 ms for blocks at 40,000 a second, where a probe's round trip is 4 ms. **Flat out the aim is missed:** about 110,000 a second is 1.2 times what 0.9.0 made on the same machines, and not 1.5. Blocks are then the largest wait, at 30 ms of 76. None of these cures has been tried:

- **Busy workers.** Flat out, a node's six workers were at work for 4.2 cores, and a probe outside Baton still took only 4.4 ms. In the timed builds, at about 90,000, the links' own probes took 7 to 10 ms where that one took 4.4 to 5.9, and the pace was 4 to 5.5 ms.
  So each hop probably waits for a worker, and then for a pace that counts that wait as a queue. The worker's part was not timed by itself. Less processor time for a transaction, or a worker for the links alone, would shorten all three hops.
- **The third hop,** which is a third of each fetch. A requester that knew the holder could ask it directly, but the master must still order the transfers and survive either party's death. That needs new messages and a larger model.
  A master could instead ask for a wandering block back once its writer has committed. That needs no new message, but sends each such block twice, and so would harm links that are short of bytes. It was written as a trial, which took back a block 100 ms after its third different writer, but was never run.
- **A post follows its payment's fetch,** since statements run in their order. Side by side, they would save about 3 ms of the mean at 40,000, and 7 flat out.
- **A hot look-up asks about ten questions,** in 1.5 rounds, and these are nearly all the questions of the busiest homes. Seven in ten are about a commit that is under way, and wait 19 ms for it. So a status that travelled with the page would save few.
  One round in place of 1.5 would save about 1% of the mean.
