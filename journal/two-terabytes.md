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

## The full size

[The manual](measured-throughput.md#two-terabytes) has the machines and the main results. These runs came first, in this order, from cold caches. All were flat out, and their books were checked at the very end.

| | Seconds | A second | p50, p99 | Reads, writes and transfers for each |
| --- | --- | --- | --- | --- |
| Zipf | 100 | 33,000, rising to 59,000 | 126 ms, 1.6 s | About 3.1, 1.3, 2.2 |
| Zipf | 70 | 56,400 | 135 ms, 564 ms | About 3.0, 1.3, 1.8 |
| Uniform keys | 45 | 52,000 | 150 ms, 508 ms | About 4.5, 1.8, 0.9 |
| Zipf | 100 | 59,800 | 127 ms, 621 ms | |

Uniform keys were no quicker, so hot rows were not the limit. The estimate of 2.9 reads and 1.6 writes was right, and its 0.7 transfers were not: at 60,000 there were 2.9, 1.4 and 1.4. By arithmetic there are 850,000 inner blocks,
which is half of a cache, and every node fetches each for itself. Descents took 40 ms of a transaction after 100 s of load, and 13 ms after 500 s. A node that has restarted pays that again.

Workers were half idle, and block servers' cores 62% busy. Every node's tunnel was full, at 16,000 to 36,000 packets a second by machine.

### Nagle's algorithm

A node made 110 reads a second from each server, over a round trip of about 15 ms, and each was a packet. Holding a request until the last is acknowledged should merge a third of them, and costs little on a network that is not congested.
It was switched on and off in the running nodes' sockets every 15 s, under one flat-out load.

| Thousands a second | First round | Second | Third | One node's packets to block servers, in thousands |
| --- | --- | --- | --- | --- |
| Off | 64.5 | 61.8 | 55.8 | 12 to 15 |
| **On, to block servers** | **76.4** | **76.2** | **68.6** | 7 to 9 |
| On, to peers too | 68.0 | 65.7 | | 10 |

So it gains 18 to 23% by itself, and `a9e0f8d9` turns it on. Between peers it loses, probably because each hop of a transfer then waits. In the runs with faults that followed, the option was still set from outside, a second or two after each restart.
The program's own setting of it was read back from a node's sockets on one machine, but has not run on separate ones. Nor has the present limit on locks, which is a fifth higher than the one that gave 26 million.

### Faults

At 60,000 the faults came 150, 240, 330, 420 and 525 s in. After the new view, the remaster took 76 to 113 ms and the scan 73 to 137 ms, for logs of 44 to 59 MB that named up to 180,000 blocks each.
The double kill took a log's writer and its reader, 32 ms apart. Its scan took **75 ms, against 364 ms** in the rehearsal, which is the second follower's gain, though on other machines.

One node was evicted with no fault, and neither its log nor the others' says why. Machines lost up to two cores to their neighbours.

### The check

It took 43 s for storage's checksums, 7.9 minutes for the trees and 10.8 for the tables. Each of those two passes reads 2.05 TB through sixteen links, at 270 and 200 MB a second each, where such a link has carried 320 to 350.
A large `DROP` has been timed only in simulation, and no vacuum of this size has run to its end.

### Unexplained, or left

- **A convoy of row locks.** In the first 80 s from cold, some 15,000 payments waited over 4 s for a lock, up to 27 s, and the rate fell to 17,000. It never came again. A guess is that a pipeline whose inner blocks are missing loses its plan to add, and locks a hot row.
- **Stalls of over a second**, every 10 to 40 s at 60,000, for a few hundred inserts and look-ups in the ledger at once. They wait for a block. A hot leaf of the index that has lost its home would fit.
- **Clients don't leave a slow node.** The cluster had a quarter to spare while some connections fell behind. A proxy that moves sessions by their nodes' waits would use it.
- **Three copies will be slower here**, by arithmetic. Each read asks a second server for its version, which doubles the largest count of packets, and writes grow from 40 MB a second to 120 on each node. Expect 40,000 to 50,000 flat out.
  A master that remembered the stored version could save the second question, and patches would save the bytes.

With three copies the same steps need 484 cores for about 55 minutes, or 450 core-hours. The block servers should start first, and the other machines once they are generating.
`scripts/two-terabytes` has been run only on one machine, with three copies on twelve servers.

## Questions for a rehearsal with three copies

Loopback has no limit on packets, so one machine can't tell:

- With [lone reads and relayed writes](lone-reads.md), do three copies cost a node more packets than one did? Do machines that stall for a moment keep being passed over?
- What does the loss of a zone cost at 40,000 a second, which takes all sixteen nodes?
- Does the convoy from cold caches come again, now that a pipeline which is routed again keeps its additions (`0cdb0e4f`)?
- How long do check, backup and restore take at 20 and 200 GB, when each server has its own disk and link?

## The rehearsal with three copies

It had 200 GB on 96 block servers, and sixteen nodes with caches of 2 GiB. Their machines lost up to 3.8 of 8 cores to neighbours, so it made only 47,300 a second flat out, and then 32,800 of an offered 40,000. Its books were not checked.

- `baton check` took 210 s, and found all sound. A backup in 96 parts took 98 s, for 30.6 GiB. The store was MinIO on the nodes' machines.
- Of the restore's 96 parts, 75 ended within 150 s, most of them after 133. A time limit that was set too short ended the rest. Each object is read three times, so the store sent about 650 MB a second. With that store, 2 TB would take at least 25 minutes.
- The zone's loss and the timings at 20 GB were not reached.
- **Evictions with no fault.** Nodes now log why they suspect another. One that had not been paused lost the heartbeats of seven others at once, for over 250 ms, and so was nearly evicted. That points to its machine's tunnel.

These were changed beforehand or as a result, and **none was timed by itself:**

| Seen | Change |
| --- | --- |
| The oldest members sent up to twice as many blocks as the others. | A master picked the first of a block's sharers to send it. It now picks itself, or one by the block's number. |
| Look-ups that went as errands spent 170 ms in descents. | A hint that took over 100 ms was replaced by a shared lock, which holds up the parent's writers. It is now waited for until the view changes, or for 1 s. |
| A frozen node's return took 824 and 938 ms to remaster, and a killed one's under 80. | We took the cause to be that it freed its old cache in one go, on a worker. It now frees a bucket at a time. |

## Three copies at the full size

[The figures of 0.7.0](figures-of-0.7.0.md#two-terabytes) have the results. The binary was an earlier form of `30ea61a5`, without LTO, from before that commit was rebased. So it had all the changes on this page, and lacked the others that came in between, such as the later cuts in processor time.
The four clients had 4 cores each. Generating took 68 s on the median server, and 106 s on the slowest. The books took 6 minutes.

**Three copies cost little.** Flat out, the cluster made 65,700 a second after 150 s from cold, against the 40,000 to 50,000 that we expected without [lone reads](lone-reads.md). One copy had made 68,600 to 76,400, on other machines and with warmer caches.
A block server's core was 27 to 41% busy, and nodes' workers about 60%. A node sent 25,000 to 31,000 packets a second: in one, 13,300 to block servers, 8,900 to clients, 5,800 to peers and 2,700 to the root. Half of those to clients are bare acknowledgements, because a reply takes over 40 ms.

**The convoy did not come again.** In the 180 s from cold, the transactions that took over 512 ms waited 1 ms each for locks. The earlier run lacked `0cdb0e4f`, which fits the guess above and doesn't prove it.

**Why survivors wait.** At 60,000 a second each connection has 150 ms for a transaction, and one takes about 130 while the links are full. The connections of a node that is a sixth slower thus never catch up, and a restarted node is slower for minutes.
Some were 16 s behind before the first fault. So these waits say nothing about the pause, and a run at a rate that all nodes can hold is still owed.

| Fault | The dead log was scanned, and the locks remastered, after | A bystander waited |
| --- | --- | --- |
| Two single kills | 203 and 207 ms | 270 and 234 ms |
| A freeze | 327 ms | 284 ms |
| Two kills, 39 ms apart | 247 ms | 168 ms |
| Two kills, 2 s apart | 2,207 ms from the first | 460 ms |

Over all faults, a bystander waited at most 702 ms, and up to 479 ms just before one. In the minute after a block server lost its disk, no ten seconds fell below 61,000. It was in sync at the end, but its rebuild was not timed.
The worst came after the power loss. Another node was evicted 17 s later with no fault injected, and the rate was about 35,000 for half a minute. Clients made 133,000 reconnections in the run, far more than the faults explain, since they give up on a reply after 1 s.

The zone was six nodes, 100 block servers and a root mirror. The second of its loss had 31,100 transactions and the next 40,700. Any block could be had after 357 ms, and the lost nodes' clients waited up to 3.6 s. The replay took 59 s.

Three block servers' machines were lost during the reading of the books, which went on. We don't know whether they were taken back or ran out of memory.
Only the skeleton's first round counts, since the other two overlapped the start of the servers.

## The question for 0.9.0

[Sixteen machines](sixteen-machines.md#the-fourth-run) now hold 60,000 a second on cached data, with a usual p99 of about 400 ms. Do they hold it on 2 TB in three copies, behind proxies and through faults, where 0.7.0's clients fell 114 s behind? No smaller cluster has the full size's packets to block servers, or its cold caches after a restart.

**They would not.** [The manual](../docs/performance.md#two-terabytes) has the figures. The program was `1bb3ecae` with [the shorter pace](pace-by-congestion.md#on-separate-machines), and with no profile or link-time optimization. From cold it rose from 37,000 a second to 61,800 in three minutes, where 0.7.0 had made 65,700 with direct connections on other machines. That leaves no room for a fault at 60,000, so the faults were run at 40,000, and the target is missed.

- **No connection stayed behind.** Every backlog was gone within about 30 s, and in most seconds the p99 was 0.4 to 1.2 s. The four client machines had the same waits.
- **Waits of seconds came with no fault too,** up to 5.3 s in the first minute. They were not traced. The worst, of 12.1 s, followed the two kills that were 2 s apart, and so the restart of two cold nodes.
- Nodes were spared 60 times in 14 minutes, and each time buckets and homes move. Whether that helps or causes these waits was not tested.
- One node was evicted twice with no fault, and another as it first joined, all before the counted seconds. The view changed 1,700 times, nearly always with the same members, and only under load. That was not traced either.
- The block server that had lost its disk was not in sync after 4 minutes, and was after 13.
- The books were correct, and took 6.5 minutes from all nodes. Through one proxy they had reached 1% after 90 s.

The zone's loss, `baton check` and a backup were not run.
