# A feed that keeps up

On sixteen machines, 0.9.0's feed made 60% of 40,000 payments a second, and `pg_current_wal_lsn()` waited 73 s. The aim was a lag of under 2 s that doesn't grow, at 60,000. Making rounds cheaper had not cured it: at 3ea2afb2, four nodes at a round trip of 24 ms streamed a quarter of 2,500 payments a second, and were 18 s behind after 15 s of them.

## The limit

A payment's note has about 550 bytes, and under 90 once it is compressed. So the sealer takes in about 30 MB a second, and has 16 µs for each of 60,000. Bytes and processor time were not what failed. Every stage had a wait for each row or chunk, one after another, and that caps the rate at one for each round trip or two. With all waits of a stage side by side, only their number in turn counts, which sets the lag and not the rate. At least six round trips are needed: a tick, the notes, the rows, a commit, word of it, and the chunks.

## What was changed

| Change | Why |
| --- | --- |
| Past rows are read side by side. | Each could wait for its leaf, for a question about its writers, and for its history. Leaves that were fetched ahead had to be fetched again. |
| Rows are carried from round to round, and an update's mark has the new row. | A hot row's history grows with the lag, so reading it made the lag feed itself. Carrying is as safe as one long round, as long as the sealer has seen every note. 0.9.0 passes over bytes that follow such a mark, so it needs no level. |
| The next lot is gathered on one worker while another stores the last. | Each takes about half of a round's round trips and processor time. Both ran on the worker that has the node's commits. |
| A harvest's room is dealt out as the last one used it. | It replaces up to four further questions in turn to the busiest life. |
| A call for the position waits for the sealer. | Its own rounds took turns with the sealer's, and would cost that its carried rows. |
| A sender fetches 1 MiB of compressed chunks side by side, and stores confirmations meanwhile. | Each chunk's leaves came one after another, and each confirmation stopped the sending for a commit. |
| [Shortcuts pass slips.](bugs/slips-bar-all-shortcuts.md) | A row that isn't carried must still be read from far back. |

The sealer's five changes were built together, and were **not** timed apart. These simulated tests separate the three parts. Round trips take 10 ms, and processors no time. *After* also has 6cb76ed4, which spares busy nodes a second tick.

| Test | At 3ea2afb2 | After |
| --- | --- | --- |
| The sealer: a call for the position, after 3 s of additions to 20,000 rows from four nodes | 4.5 s | 0.25 s |
| The sender: 30 MB of stream from another node | 5.7 s | 0.50 s |
| Shortcuts: chunks searched below 2,000 additions and 1,000 updates | 992 | 2 |

## On real processes

The figure is the median, and the worst, of each second's longest lag from a commit to its consumer. Each is one run. The four nodes shared four crowded cores at a round trip of 24 ms, where a commit took 80 to 100 ms.

| Four nodes, 15 s | At 3ea2afb2 | After |
| --- | --- | --- |
| 2,500 a second of `baton bench`'s mix | 7.3 and 13.9 s, and growing | 2.1 and 3.2 s |
| 2,500 payments between uniform reservable accounts | 18 s, and growing | 2.2 and 2.6 s, with both stages on one worker |
| 1,300 payments to one account | 6.9 and 7.7 s | 1.7 and 2.1 s |

| Sixteen machines, the mix, three quarters of which writes | Lag | The position |
| --- | --- | --- |
| 40,000 a second, with these changes alone | 1.1 and 1.8 s | 0.5 to 1.0 s |
| 60,000, likewise | 1.9 and 2.6 s | 0.5 to 1.3 s |
| 60,000, with the changes to commits, blocks, hot rows and placement | **0.85 and 1.7 s** | 0.3 to 0.7 s |

In the second run the sealer's two workers had 0.13 and 0.17 of a core more than their neighbours, which is 7 µs for each note. The consumer's machine lost over half of its cores to its host in the first two. In the third, the slot took the writers' p50 from 46 to 49 ms, and their p99 from 254 to 710 ms. That was not traced. Reservable accounts were not run on sixteen machines.

## What stands in the way

The lag is about 90 round trips, counted from the code and borne out by the four nodes. A commit waits for a gathering to begin, then takes 20 to be gathered, 15 to be stored, and twice 17 at the sender. Half of a gathering is the slowest of thousands of past rows. A lot holds about 35,000 payments, so at 60,000 a second the feed falls behind while either stage takes over 0.6 s.

| Not built | Verdict |
| --- | --- |
| An adder that is alone in its cell notes the row, with the latest timestamp that it knew | The next step. It is right if the sealer has forgotten no addition since that time, and would spare nearly all readings and the leaves that they fetch. It takes a level. |
| All of one row's readings in a single walk of its history | Needless once rows are carried and shortcuts pass slips. |
| A sender that fetches while it sends | It would halve the sender's share of the lag. |
| Counting the backlog by the size of the trees of notes | It needs no message, but counts open transactions, and so could lose a slot without cause. |
