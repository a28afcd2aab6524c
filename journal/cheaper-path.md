# A cheaper path

## The problem

[`tests/instructions`](counting-instructions.md) counted 242,000 instructions for a pipelined transaction on one node and 548,700 on three, as for 0.8.0. The aim was 25% and 15% fewer.
On 32 cores one node also made about half of PostgreSQL's rate on `api`, and nobody knew why.

## What the profiles showed

`api` is short of processors. Its eleven workers were all busy, and 20 threads made 38% more than 12. `checkout` gained little by that: its ticks took twice as long, since the first worker, which asks for them, also stamped most commits and had to wake more sleepers.

The profile was flat, as [before](processor-time.md). But sorted by instructions, a few steps did plainly needless work.

## The changes

Each figure is the fall in the count of the functions that the change touches, in thousands for a pipelined transaction on one node. Only the first was also counted in a build of its own.

| Change | Saves |
| --- | --- |
| Each worker keeps the blocks that it reads most, and a latch with no effects is released at once | 6.7, and 8.4 on three nodes |
| A search compares eight bytes at a time, and a read whose leaf and row are at hand builds no future for a wait | 7 |
| A leaf is compacted without comparisons, and long texts are copied and compared whole | 14 |
| A known table's weak lock takes one mutex, and its cell is checked by one counter | 8 |
| A lone member lets no leaves linger | 2 |
| Steps that seldom wait keep that state in a box, and a wait that may be interrupted holds its work once | 11 |
