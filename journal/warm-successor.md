# A warm successor

## Problem

Once sessions were [gathered](gathering.md), the death of their host made clients wait two to three times as long as in 0.8.0. All figures here are from
32 cores, with three nodes of six threads and 2 GiB, two million accounts, and 96 connections through the proxy at 70% of their ceiling.
The host is killed 8 s into that load, and `baton up` starts it again 100 ms later.

| From the kill, in six traces of `76493723` | |
| --- | --- |
| The view without the host | 10 to 15 ms |
| The remaster and the scan of 85 to 104 MB of log, of which under 0.5 MB was unread | 16 to 22 ms |
| The killed node is back, and its buckets serve nobody | For 35 to 50 ms, from about 150 ms |
| Blocks read from storage, with pipelines | 25,000 a second at first, and still 14,000 at 0.4 s |
| The longest wait | 179 to 1,034 ms, mostly in the *second* second |

So recovery was over in 20 ms, and the long log cost nothing. The rest was a backlog that went on growing. A miss takes a request to its master, a read from storage, a question
to the log's reader, a walk along the block's changes there, and for half of the blocks one more copy of the page. A fifth to a third of all connections were waiting for blocks at any time,
and the successor made about as much as it was offered.

**The roofline.** Noticing, the view and the scan take 20 ms. A successor that then ran at the host's speed would drain that backlog in 47 ms, and nobody would wait for
much over 20 ms plus the longest wait without a fault, which is 20 to 60 ms at this load.

## Options

| Option | Verdict |
| --- | --- |
| Shared locks for the successor | Each of the host's writes would have to take one back. |
| A shorter log | The scan already takes 5 ms. Blocks would still have to be read. |
| Resume busy sessions first | The proxy does. Half have arrived 9 ms after the kill, before the view, and each is admitted within 2 ms. |
| Spread the orphans over all survivors | Each has to read the same blocks, and then they trade them. Not built. |
| Read ahead after the death | 500 MB can't be read in less time than the backlog takes to grow. Not built. |
| Stale copies, each checked when it is missed | It saves the page's bytes, and none of the round trips. A connection is a queue, so those set its rate. Not built. |
| **Copies that follow the log, granted a bucket at a time** | Chosen. [The rules](../docs/internals/proxy.md#the-successor) are in the manual. |

Shadows are no hints, though both are copies without a lock. A follower can read an append that the log then loses, so nobody may see a shadow until the log's end is final.

The master asks storage for the versions, and keeps the blocks from other jobs meanwhile. If the heir asked, another node could take a block, change it, store it and let it go before the offer arrived.

## What each change gave

Each figure is one run's longest wait after the kill, in milliseconds. The seconds before the kills had waits of 20 to 100 ms. The bench noted each transaction's end, and the first two rows were also polled for their metrics.

| | Pipelines, at 18 to 21 thousand a second | Statement by statement, at 8 to 10 thousand | Function |
| --- | --- | --- | --- |
| `76493723` | 328, 500, 1,034 | 179, 887 | 551 |
| Shadows | 96, 115, 171 | 144, 159 | 108 |
| And the busiest are read first, and a node that comes back gets no buckets for 250 ms (`5ce8fd61`) | 95 | 74 | |
| Tried on top: the heir counts as alone at once, and holds back no messages | 131 | | |
| Tried on top: the dead log's blocks are stored over 3 s, and not in 0.8 s | 98 | | |
| Both | 119 | 88 | |

The run with 1,034 ms was under a profiler, and behind before its kill. Two more runs of the last trials are left out, since their machine was starved and they waited 91 and 2,120 ms before the kill. They waited 346 and 4,194 ms after it.

Neither trial was kept. The slower storing cut the waits of the second second from about 50 ms to 30, but those are not the longest, and the next successor would be warm later.

With pipelines, the survivors now read under 100 blocks in the first 100 ms, where they read over 1,500. Up to 64,000 shadows have all been granted 55 to 70 ms after the kill, and the
successor passes the offered rate at 60 to 100 ms. The ceiling was 25.4 to 30.7 thousand pipelines a second in seven runs with shadows, and 26.5 to 28.4 in three without, so no cost showed.

| Other data, with pipelines, in one run each | `5ce8fd61` | 0.8.0 at the same rate |
| --- | --- | --- |
| 30 million accounts, and 6.1 GiB in a cache of 8, at 10,560 a second. The machine was starved at times. | 150 ms, with a quarter of the blocks shadowed after 57 s | 1,262 ms, and 367 before the kill |
| 8 million accounts, and a cache of 512 MiB, at 14,853 a second | 205 ms, and 108 before the kill | 95 ms |

The second row's host had more dirty blocks than its successor had room for, so its lists may have left out the hottest. Shadows that keep changing now stay.

## With the other changes of its time

These are of `499bbef0` with the last change above, so with trunks and the new rules for trials. The machine's host took up to a ninth of its processors' time in these runs, and far more for some seconds.

| | A second | The longest wait after the kill | 0.8.0 at that rate |
| --- | --- | --- | --- |
| Pipelines | 20,222 and 20,925 | 124 and 179 ms | 827 ms, and 413 before the kill |
| Statement by statement | 10,022 and 3,621 | 158 and 152 ms | |
| Function | 15,823 | 90 ms | |

Each had its full rate in the second after the kill's. Other runs there say nothing of the pause, since the machine no longer carried their rate. Statement by statement, clients were 1.3 s behind before the kill and 3.5 s after it, and 3.6 and 5.1 s
in 0.8.0. With the small cache it was 1.9 and 3.2 s. `ledger` and `checkout` fell 3.6 and 13 s behind.

The same program then ran once more in each shape, on a quiet machine.

| | A second | The longest wait after the kill | 0.8.0 at that rate |
| --- | --- | --- | --- |
| Statement by statement | 10,169 | 80 ms | 252 ms |
| Pipelines, which had stayed spread | 19,736 | 160 ms | 181 ms |
| Pipelines, with 8 million accounts and a cache of 512 MiB | 17,332 | 93 ms | |
| `ledger` | 5,000 | 65 ms | |
| `checkout` | 4,200 | **1,321 ms** | |

The applications' ceilings with six threads were not measured, and the machine was briefly starved during one of their runs. `checkout`'s wait was [traced later](application-pauses.md), to a backlog from before the kill. In a later run on a crowded machine its sessions stayed spread, and 0.8.0's spread nodes made only 2,600 a second.

Flat out, the function made 26.0 and 26.3 thousand a second, against 0.8.0's 27.6 and 27.7. With `--spread-sessions` it made 27.3 and 27.8, so the policy's choice costs the 5%.

Earlier, on a quiet machine, `5ce8fd61` had waits of 553 ms on `ledger` at 6,000 a second, and 295 ms on `checkout` at 4,200. But the runner then also counted the seconds in which sessions gather, and now counts from the kill.

## What is left

- **The 30 ms after the scan.** A first transaction misses several blocks in a row, and each offer probably queues behind the bulk of the others. A smaller window was not measured.
- **A session in doubt** takes 10 to 20 ms more, while the dead node's receipts are looked for.
- **A node that has just started** takes 25 to 50 ms to answer as a master, on this virtual machine. Why was not traced. One that joins outside a recovery still gets a small share of locks at once.
- **A host on trial has no successor,** and a large cache takes a minute or more to shadow.
