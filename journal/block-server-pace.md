# A block server on one core

## The roofline

The bare disk, from one core, took 3.6 to 5.6 µs for a random read and 4.3 to 6.8 for a write with asynchronous calls, and 8 to 18 with 32 threads. A block must also be checksummed, encrypted and passed through a socket, which we put at
5 µs, and a write is staged too, for about 5 more. So the floor is near 10 µs for a read and 15 for a write. At 60,000 transactions a second with three copies, each of 16 servers has 29,000 operations a second, and each of 300 has 1,500.

## The gap

The first version shared the mirrors' 32 threads for reads and for placing. On one core a thread is woken for nearly every block, and switching threads and notifying the disk led the profile.

These are four alternating runs of each, of `examples/measure`, on a quiet machine. The figures are thousands of blocks a second, and microseconds for each.

| | Threads (`9bfe0fa9`) | Asynchronous I/O (`e1f46901`) |
| --- | --- | --- |
| 4 reads at once | 9 to 11, at 94 to 113 | 18 to 23, at 43 to 54 |
| 128 reads at once | 14 to 16, at 64 to 69 | 54 to 73, at 14 to 18 |
| Writes | 25 to 27, at 40 to 41 | 30 to 41, at 22 to 29 |
| Five reads to eight writes | 20 to 25, at 42 to 52 | 47 to 54, at 18 to 21 |

That is the only change between them. The first row includes the loop's polling. Writes that are under way when a run's 2 s end are counted, which flatters those rates by up to 5%, but not the times.

Both are now about one and a half times the floor. A write is still copied three times after it is decoded: into the batch, into its sectors, and into its place's buffer. One core already fills a link of 250 MB/s, so that was left.

## Why not io_uring

It was not tried. Containers' default filters forbid it, so it would need a second path that most deployments would run. And the kernel does not wait for a killed process's requests, so a write could land after a successor had taken the folder's lock.
The older interface has neither fault, and for direct I/O it batches as well. Whatever it refuses or leaves short is repeated by a blocking call, which is also how errors get their causes.

Mirrors keep their threads. Their journal's syncs share the disk's queue, and the effect of a deeper one on commits was not measured. The simulator runs only the blocking calls.

## Copying beside a load

A pause in proportion to each step's time was set aside on paper: a step includes two check-ins, which take up to 120 ms on 300 servers and cost nothing. So bulk copying has a fixed rate at both ends, while that end serves nodes.
At 48 MiB a second, a source that was flat out kept 78, 88, 90 and 94% of its rate. With no load, the remaining 400 MiB or so took 4 s, which is far below the disk. We have not found out why.

## A rebuild, as clients see it

`scripts/rebuild-under-load 3 700000 44` ran three times at `129f4fcc`, without LTO, on a 32-core AMD EPYC virtual machine with no other work. The books were correct each time.

| Transactions a second (longest wait) | Before, 6 s | During, 20 or 21 s | After, 12 or 13 s | During, over before |
| --- | --- | --- | --- | --- |
| First run | 8,092 (613 ms) | 7,384 (649 ms) | 7,856 (783 ms) | 91% |
| Second | 8,452 (453 ms) | 7,471 (738 ms) | 8,557 (475 ms) | 88% |
| Third | 8,383 (492 ms) | 7,661 (568 ms) | 8,446 (500 ms) | 91% |

That meets the goal of four fifths, as a mean over the rebuild, but with only about 1 GB and with all servers on one disk. Calm waits are too long here to show whether the death costs under 300 ms.
