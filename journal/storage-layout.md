# How storage lays out logs and blocks

Figures are from a 32-core virtual machine with ext4 on a one-queue virtio disk, shared with other
work, so they drift. The service's own come from
`cargo run --release -p baton-storage --example measure`.

## One journal for all logs

A sync over written space takes about 0.15 ms here, and the disk serves one at a time. With a file
for each life, 16 nodes would queue for it. So all appends go into one journal, and each sync commits
whatever has gathered. One node's 1 KiB append takes 0.3 to 0.4 ms end to end, and with 16 nodes
appending back to back, about 0.6 ms.

| Way to write and sync 4 KiB | Time |
| --- | --- |
| Buffered, then `fdatasync` | 173 us |
| `O_DIRECT`, then `fdatasync` (chosen) | 134 us |
| `O_DIRECT` with `O_DSYNC` | 150 us |

The costs: a dead life's log is scattered through the journal, so recent appends are kept in memory
for recovery; one life that never trims holds back the reuse of all later segments; and each group
is padded to 4 KiB, so that no write touches a page that holds a confirmed append.

## A checksum for each sector

A checksum over a whole group cannot tell a torn last group from a confirmed one with a flipped
bit. Dropping the second would lose commits silently. Writing an empty group after the last real
one narrows that window and does not close it. A checksum and a stamp in each 512-byte sector close
it, for 4.7% of the space. The stamp names the server's run, since two torn attempts at one position
could otherwise add up to a group that looks whole.

## Two control files, written in turn

With two alternating slots, damage to the newer slot would bring back an older view, and with it a
fenced life. Writing both every time costs a second sync, and a change of view takes about 3 ms.
The view is not in the journal, so that it can change while the journal has no room.

## A staging file for blocks

| Option | Why not |
| --- | --- |
| Full blocks in the nodes' logs, as in PostgreSQL | It inflates the log, whose length is the floor of the pause. |
| Copy on write, with a map | The map of 2 TB is gigabytes, to be saved or rebuilt at each start. |
| Staging, then in place (chosen) | Each block is written twice, but one of those writes is sequential. |

At first one thread staged a batch of 128 blocks, in about 2 ms, and then placed it, in 4 to 6 ms. More
writing threads did not help, because the disk's queue drained twice for each batch. Now the staging file
has four slots, and a second thread places all that are full with one sync (`c22e501`). A fence waits only
for the staging.

Reads had the same flaw: a semaphore let the next one start only after two threads had woken. Now 32 threads
take them from one queue (`9117f77`).

On an otherwise idle 8-core machine, two runs of each, with an eighth of the blocks cached:

| | Before (`1bc28a7`) | After | The bare disk |
| --- | --- | --- | --- |
| Random block writes | 80 and 105 MB/s | 155 and 185 MB/s | 230 MB/s from 8 threads, 310 from 16 |
| Random reads, 256 at once | 25,000 and 35,000 a second | 61,000 and 65,000 | 62,000 from 32 threads |
| p99 of a 1 KiB append, 16 nodes, alone | 2 ms | 2 to 3 ms | |
| The same, beside writes flat out | 2 ms | 3 ms | |

The writes still go to disk twice, so they stay below the bare figure. Sixteen placing threads would put twice
as much in front of each log sync, and were not tried.

Rule 2 needs the stored version before each write, which [the table of versions](block-versions.md) gives without a read.

## Noticing an older folder

Comparing counters is not enough: an older copy that serves one new client soon passes what an old
client saw. So the folder keeps where each run of the server began, and a client names the run in
which it saw its furthest point.
