# A compact heap for nodes with little to spare

**This was built in 1f049e88, and [taken back](bugs/bulk-loads-abort-a-node.md).** The measurements still hold.

**Problem.** A node with the memory that the manual asks for [aborted under bulk loads](bugs/bulk-loads-abort-a-node.md). Its own count of
the heap was within its limit all along.

**The least that it could take** is that count, and 30 MiB of stacks and data under `ulimit -d`.

## Where the memory went

Two nodes reloaded a table in turn. A script read each process's memory, and sorted every 64 KiB by mimalloc's map of pages.
These are MiB in 0.9.0, after nine turns with room to grow. A pair is what was in use, and what its pages took.

| | `--cache 160MiB`, 2 workers | `--cache 800MiB`, 4 workers |
| --- | --- | --- |
| Counted | 185 | 782 |
| Blocks of 8 KiB | 135 in 162 | 680 in 747 |
| Other small things | 28 in 41 | 26 in 43 |
| Up to 84 KiB | 3 in 15 | 60 in 73 |
| Larger, with copies of logs | 44 in 46 | 107 in 111 |
| Once used, and now in no page | 84 | 174, with 64 faulted in ahead |
| Resident | 333 | 1,154 |
| The manual asks | 232 | 886 |

So half of the excess is in pages that are partly empty, and half is free but not reused. mimalloc keeps each 32 MiB for one size of page,
and each thread starts its search in another place.

A first guess was wrong: that a block just misses its class of sizes. It takes 8,184 bytes, and 8,217 of them stay resident.

## Options

| Option | Result |
| --- | --- |
| Hand free memory back | Not built. mimalloc leaves it mapped, so `ulimit -d` still counts it. |
| A pool of blocks for all workers | Not built. It would mend one row of the table. |
| Only a smaller cache | The first node would have none left. Chosen from 2 GiB on, where one lock for all workers and the loss of huge pages would cost more. |
| **glibc's allocator, with one arena** | Chosen below that, if mimalloc would lack its slack. The first node stays at 190 MiB resident, and 227 of its 272 under `ulimit -d`. In a cgroup of 232 MiB its peak was 201. |

A node with the default cache keeps mimalloc from about 600 MiB on, and has no more to do than to test a flag when a thread's own cache misses.

With a development build on four shared cores, `baton bench` with 32 connections took 313, 355 and 271 µs of the node's processor a ledger row with glibc, and 316, 343 and 254
with mimalloc. A bulk load with an index took 2.9, 3.0 and 2.3 s, against 2.5, 2.3 and 2.4. More than two workers were not measured.

## The cache's empty room

That alone did not keep the promise. Work could borrow the room that the cache had not filled, but a large value fits in none of the holes that blocks leave,
and the cache fills again whatever work holds. A node with glibc still aborted once cursors held values of 2 MB. So unless there is memory for both, as with the default cache,
vacant room counts as used.

With that, a node with a cache of 64 MiB in 176 kept refusing a load of 30 MB, though it had 47 MiB left. Work had a third of the spare memory, a share that allows for mimalloc's waste, so with glibc it has half.
Five clients with loads, sorts and values of up to 9 MB then took the first node to 256 of its 272 MiB, and 142 of their 228 statements got `53200`. The figures above are from before these two changes.
