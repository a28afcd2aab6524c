# Folding additions in any order

Rule 26 of [the architecture](../docs/internals/architecture.md) has the result, which is commit `3e37243e`.

## The problem and its roofline

A cell holds about 280 pending additions, so a row takes that many in the time that one stays there. A payment needs its addition for four round trips: the holder's flush, the answer, a tick, a flush and the ending.
Versions had to be made in the order of their timestamps, so a hot row was folded in rounds. Each took a tick and a question to every sender, and an addition first waited for the round before.
That is about two and a half round trips more, at the pace of the slowest of 15 links. At 10 ms a trip, the limit is thus at most 4,300 a second where it could be 7,000. The hottest account needs 3,800 at 120,000 transactions a second.
A frozen sender also stopped all folding until its fence.

## Options

| Option | Round trips in the cell, by reckoning | Verdict |
| --- | --- | --- |
| Rounds with no tick of their own, overlapped | 5.5 | It still waits for the slowest node. |
| Each sender tells every holder how far its endings are complete | 4.7 | The same, and 120,000 more messages a second. |
| One entry for all of a node's additions, with the amounts in that node's own blocks | No limit | Every path that meets a cell would have to wait for those blocks. |
| **Fold whatever has ended, and keep a slip for each commit that the version hides** | 4.2 | Chosen. It asks nobody. |

Only the last was built. Slips go to version blocks with the history, so they take no room from additions. Fresh snapshots seldom need one, since an ending arrives two round trips after its tick.

Any subset of additions may now be in the base, so every subset must fit the field. One that fits only after an earlier commit, next to a limit of 64 bits, takes the lock.

## What it gained by itself

**It was built on a wrong guess.** The cell was taken for the limit at 63,600 a second, and [the waits](skew.md) then showed that blocks were. Its own gain in rate was not measured.
With 3,000 simulated clients, posts waited for room in four of the first six half seconds before, and in none of eight after. That run also had glimpses.
