# Two terabytes

## Questions for a rehearsal on separate machines

On one machine, 300 block servers share one disk and a loopback, and the data stops at 26 GiB. So that can't tell:

- What does a transaction cost a node and a block server, when every read and write is a packet of its own?
- Are one-core block servers the limit, and does each doubling of them add 70% while they are?
- How long do generating, the books and `baton check` take for each GB?
- Does a kill stay under 500 ms once a 16 GiB cache is full?

Eight nodes at half the full rate bear the same load each as sixteen. 48 block servers are enough that no two requests share a packet.

## The rehearsal at 200 GB

Eight nodes of six threads and 16 GiB caches, three root mirrors and two clients had 8 cores each, and 48 block servers one core each. They were 2 ms apart when idle, through tunnels that use the machines' own cores.
`baton generate` made 145 million accounts with ten entries each, in **one copy**. There were 4,500 connections. **Each row is one run**, without LTO, and the books of all were checked together and correct.

| | A second | p50, p99 | Reads, writes and transfers for each | A block server's core |
| --- | --- | --- | --- | --- |
| Flat out, uniform keys, caches filling | 36,300 | 111 ms, 310 ms | 3.1, 0.6, 1.7 | 70%, of which Baton had 33 |
| Flat out, Zipf | 38,100 | 89 ms, 646 ms | 1.7, 0.8, 2.1 | 65%, 33 |
| Offered 30,000, between kills | 30,000 | About 65 ms, 500 ms | 1.2, 1.2, 2.4 | 52%, 26 |
| Offered 20,000 | 19,800 | 42 ms, 242 ms | 1.7, 1.0, 2.0 | 46%, 21 |

**Packets are the limit, and not disks, bytes or Baton's processor time.** A node sent 22,000 to 23,000 packets a second in all four rows, with its workers half idle, and a round trip grew from 2 ms to 17 until messages shared packets.
At 3,750 transactions a second, one node sent 10,200 segments to block servers, 9,400 to clients, 5,600 to the root and 3,300 to its peers. Of the first, 3,700 were bare acknowledgements: each worker had its own connection to each server, and used it
less often than the kernel's 40 ms delay. With 100 servers and twice the reads, that would have been the largest part.

A one-core block server was full at 5,500 to 8,000 operations a second, where it does 50,000 on loopback. Baton had a quarter of that core, and the tunnel and the host the rest. With 27 GB, caches of 256 MiB and uniform keys:

| Block servers | A second | Gain | Reads and writes a second, on each |
| --- | --- | --- | --- |
| 2 | 2,440 | | 7,900 |
| 4 | 3,590 | **47%** | 5,500 |
| 8 | 7,530 | 110% | 5,500 |

So one doubling missed the goal of 70%, and the mean of the two is 76%. Each database had machines of its own, and two servers' answers share more packets.

| Fault, at 30,000 with full caches | Fenced | Remastered, and the log scanned, after the new view | Replayed |
| --- | --- | --- | --- |
| Two single kills | Within 125 ms | 51 and 55 ms; 36 and 45 ms | 22 and 25 s |
| A node, and its log's reader 50 ms later | The same | 88 and **364 ms** | |

Bystanders waited up to 491 ms. Survivors waited up to 3.9 s, but that is the backlog of six nodes doing the work of eight, and calm seconds had waits of 0.6 to 2 s.

Each server generated its 3.9 GiB in 8 to 20 s. The books took 88 s. `baton check` was cut short after 330 s at about nine tenths, with one core in eight at work on each node.

## What was changed for the full size

None of these was timed by itself.

| Change | Why |
| --- | --- |
| Workers share one connection to each of many servers. | The next request then carries the acknowledgement, and there are two sevenths of the heartbeats. |
| Writes to a server gather for up to 200 ms. | With three copies there are 800 teams, so each page would be three packets, three answers and three acknowledgements. |
| The windows of checkpoints and of the background replay grow with the servers. | Sixteen nodes had 96 pages each under way. At 150 ms a write that is 640 a second, and they need 4,500. |
| Each log has a second follower, from five members on. | The 364 ms went to reading 47 MB from the root. |
| The check has two pieces for each worker, not four for each node. | It waited for its reads. |
| A large cache keeps fewer locks on blocks that have left it. | Sixteen nodes would have come to 90 million. |

## The question for the full size

Do sixteen nodes hold 60,000 a second on 2 TB through faults, now that nine in ten of the blocks that they lack are in nobody's cache? The rehearsal's caches held two thirds of its data, and its root had half the nodes.
