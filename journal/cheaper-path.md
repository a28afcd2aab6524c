# A cheaper path

## The problem

[`tests/instructions`](counting-instructions.md) counted 242,000 instructions for a pipelined transaction on one node and 548,700 on three, as for 0.8.0. The aim was 25% and 15% fewer.
On 32 cores one node also made about half of PostgreSQL's rate on `api`, and nobody knew why.

**Both aims were missed.** At `aad9f662` the counts are 185,700 and 495,600, or 23% and 10% fewer.

## What the profiles showed

`api` is short of processors. Its eleven workers were all busy, and 20 threads made 66,400 a second where 12 made 48,100 (medians of three runs, before any change). PostgreSQL uses all the cores.
`checkout` gained little by more threads, since it then waited up to twice as long for its ticks. The first worker asks for those, but it also stamped most commits, at 80,000 instructions each, and had more sleepers to wake.

The profile of time was flat, as [before](processor-time.md). Sorted by instructions, a few steps did plainly needless work.

## The changes

Figures are thousands of instructions for a pipelined transaction on one node, in the functions that a change touches, with their callees. Only the first change was counted in a build of its own. The rows overlap a little.

| Change | Functions | Before | After |
| --- | --- | --- | --- |
| Each worker keeps the blocks that it reads most, and a latch with no effects is released at once | All | 242.0 | 235.3 |
| A lone member lets no leaves linger | Lingers | 4.0 | 0.4 |
| A search compares eight bytes at a time | Searches | 13.8 | 8.3 |
| A leaf is compacted without a sort | Replacing a cell | 16.8 | 8.7 |
| Long texts are copied whole, and equal ones are not trimmed | Decoding and comparing rows | 9.4 | 2.5 |
| A known table's weak lock takes one mutex, and one counter vouches for its cell | Starting a statement and checking its plan | 11.5 | 6.4 |
| Steps that seldom wait keep that state in a box, and a wait that can be interrupted holds its work once | `memcpy` | 39.0 | 22.2 |
| Requests are moved less as they are decoded | Receiving | 8.9 | 7.8 |

Three more don't show in that count. A reader passes over a row's lockers without parsing its cell, which helps every row that a foreign key has checked. A lone node leaves its stamps to each transaction's worker. And a loop is woken by a system call only if it may be asleep.

A transaction of `api` fell from 413,000 instructions to 307,000 in its session.

**The count flatters the copies.** The simulator's build is incremental, as were these programs, and rustc then inlines far less. Built whole, the new program takes 273,000 for `api`, with 22,000 in `memcpy` where it had 50,000. The old program was not built whole, so the gain of a shipped build is unknown, and probably smaller.

## Time

`scripts/applications/run.py --targets one --seconds 5` on 32 cores, three runs of each in turn, with incremental builds. The host had other tenants, which took most from the new program's runs.

| A second | Before, 12 threads | After, 12 threads | After, 19 threads |
| --- | --- | --- | --- |
| `api` | 40,142, 41,760, 39,518 | 47,738, 45,269, 46,605 | 64,751, 44,428, 57,885 |
| `wholesale` | 11,362, 10,663, 11,879 | 12,154, 11,809, 12,642 | 15,460, 11,875, 13,116 |
| `checkout` | 7,610, 7,893, 6,739 | 7,954, 7,521, 8,428 | 8,456, 5,664, 7,451 |
| `parcels` | 16,018, 15,811, 15,912 | 15,812, 14,507, 16,155 | 19,971, 13,734, 10,700 |
| `ledger` | 10,410, 11,989, 10,487 | 11,022, 10,532, 12,173 | 8,610, 8,505, 10,586 |

Only `api`'s 16% is beyond the old program's range. More threads help it and hurt the ledger, so the default stays at 12. PostgreSQL was not run beside these.

Switches in two trial builds, with 19 or 20 threads, gave these. None of the switches was committed.

| Trial | `api` | `checkout` | Kept |
| --- | --- | --- | --- |
| None | 55,886, 71,388, 71,420 | 8,556, 9,360, 9,338 | |
| No worker keeps any block | 69,294, 69,463, 70,320 | 9,379, 9,248, 9,459 | They are kept, for their instructions. |
| Every wake-up is a system call | 65,801, 73,809, 56,752 | 8,706, 9,456, 8,766 | It is spared, with no proven gain. |
| Replies don't wait for the end of a pass | 69,982, 75,659, 74,466 | 8,938, 9,253, 9,615 | No. It is within the noise, and the wait pays with many clients. |
| A tick may follow another after 40 µs | 61,587, 74,059, 71,040 | 7,696, 8,186, 7,942 | No |
| Every loop looks for work for 2 ms before it sleeps | 69,664, 73,153, 72,705 | 11,024, 11,089, 10,711 | No. It would keep every core of a lightly loaded node busy. |
| None, in the second build | | 8,456, 5,664, 7,451 | |
| The first worker stamps small batches, as before | | 7,298, 4,437, 4,190 | No |
| A hopeful loop looks for 500 µs, not 200 | | 9,189, 5,385, 6,728 | No |

We had expected the latches of roots and small tables to be why workers scale badly, since they had 7% of the samples. Sparing them gained at most 2%. What `checkout` pays for is sleep: a worker that waits for a tick sleeps, and waking it lengthens the next tick.
A trial that woke sleepers only after the next tick had been sent crashed as it started, and so has no figure.

A connection that remembered the commits of unstamped loads was built too. It gained nothing, since the slow rows had lockers, not intents.

## What bounds it

On three nodes about 3.4 blocks move for each transaction. Their cipher takes 103,000 instructions, and the simulator's own sockets about 65,000 more. The next 5% must come from fewer or smaller transfers.

On one node no function but `memcpy` has 5%. These were not built:

| Change | Why not |
| --- | --- |
| No turnstile on a lone node | Its waits are how the door and the placement learn that a node is full. |
| One outbox for a worker's replies | It saves a turn that the simulator doesn't have, and an earlier trial gained nothing by it statement by statement. |
| One list of keys and leaves for a pipeline | A batch already finds its keys and decodes its parameters once. A lone node descends 7.8 times for a transaction, for 3% of its count. |
| One reading of the clock for a turn | The 59 readings are about 2% of the time. Each only became shorter. |
| Other answers count as the question to half the nodes | A transaction has 0.6 questions, which with their answers are about 1% of its count. |
