# Pauses, as measured before 0.7.0

How long clients wait when a node fails. [The load generator](../docs/internals/benchmark.md#measuring-a-pause) defines the waits.
Each is timed from when its transaction was due, and given in milliseconds as the median of the faults with the worst
in brackets. The books were correct after every run that has figures here.

```sh
cargo build --release
scripts/pauses /var/tmp/pauses                               # every row, at 80% of the sustainable rate
scripts/pauses --rate 20000 --repeat 5 /var/tmp/pauses kill  # one row
```

## At full size

16 nodes with one thread and a 1 GiB cache each, 9,000 connections, 32 million locks, and Ferrowing's 10 million accounts.
Storage and the clients share the nodes' 32-core AMD EPYC virtual machine. Measured at `afb27af`.

Flat out, 15 nodes committed 25,800 a second there, so the rate is 20,700 and not 60,000. The rows marked † ran at that rate,
after a minute of load, while the machine's host was short of processors. The others ran at 20,000, after 15 or 20 s.

| Row | Faults | Recovered after | Survivor | Orphan | Bystander | Any, with no fault | Bystander, with no fault |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `kill` † | 10 | 36 (51) | 97 (215) | 88 (182) | 46 (75) | 80 (139) | 46 (64) |
| `kill` | 5 | 32 (41) | 73 (121) | 72 (82) | 35 (68) | 60 (114) | 35 (70) |
| `double-kill` † | 8 | 52 (122) | 143 (239) | 152 (208) | 56 (112) | 61 (121) | 40 (67) |
| `freeze` † | 8 | 239 (260) | 313 (415) | 1,074 (1,211) | 44 (97) | 66 (141) | 44 (66) |
| `tight`: freeze with `--silence-ms 100` | 3 | 106 (116) | 132 (341) | 1,058 (1,166) | 63 (70) | 97 (114) | 59 (65) |
| `leave` | 5 | | 61 (183) | 41 (165) | 35 (91) | 41 (223) | 23 (99) |
| `kill-all` | 3 | 562 (584) | | 3,165 (3,422) | | 139 (405) | 70 (87) |

*Recovered after* is when the remaster and the scan have both ended, so that any block can be had. What follows is the
backlog draining. A frozen node's clients wait 1,000 ms before they give up on it.

| Goal, for the worst fault | Result |
| --- | --- |
| No survivor waits over 5 s | Met in these runs. [Guarantees](../docs/guarantees.md#4-after-a-crash-the-others-carry-on) has the limits. |
| Kill: survivors 100 ms | **Missed**: 215 and 121. Waits with no fault reached 139 and 114. |
| Kill: orphans 500 ms | Met. |
| Kill: p99 under 20 ms again within 1 s | **Missed**: 1,171 (2,140). It also passes 20 ms with no fault. |
| Freeze: survivors 400 ms, and 200 with the tightest timeout | **Missed**: 415 and 341. The medians meet both. |
| Bystanders: no error, and at most twice their worst with no fault | Met. |
| Double kill: survivors 250 ms, and orphans 2 s | Met. |
| Leave: no unknown outcome, and no wait 50 ms above the worst with no fault | Met. |
| Join: no wait 50 ms above the worst with no fault | **Missed**: 91 (240) and 44 (349) after the kills. After the leaves it was met, at 61 (110). |
| Cold start: every account writable within 2 s | Every block could be had after 0.6 s. But with all caches cold, the backlog at the full rate made clients wait up to **3.4 s**. |

Checkpoints still show in these runs. For the first 11 s of load p99 is about 5 ms. Once blocks are being written, it
moves between 7 and 60 ms from second to second.

![Throughput and latency on 16 nodes, through three kills](failover.svg)

The picture is of the first row of [How the pause grows](#how-the-pause-grows). Its other rises in latency come while a restarted node takes its 2 million locks again.

**The machine must keep up.** The same `kill` row at 20,000 a second, at `82afecc`, on a machine that other work had already
overloaded (a load average of 150), fell behind for good. Waits had passed 70 s when the run was stopped.

### What a recovery touches

From the ten kills above, by `baton_nodes` and `baton_recoveries`:

| | Measured | Goal |
| --- | --- | --- |
| Locks touched, as a share of those that the dead node mastered | 0.94 | 1.25 |
| Memory for a lock, at its master and its holder together | 54 bytes | 64 |
| Blocks that the dead log changed | 34,817 (39,349) | |
| Of those, and of blocks left with only a past image, replayed in the first 2 s | 5,129 (5,685) | |

## With 2, 3 and 4 nodes

Ten kills each, with 2 million locks, a 2 GiB cache and 560 connections for each node. All processes shared 8 cores. Measured at `54604a4`.

```sh
scripts/pauses --warmup 20 /var/tmp/pauses nodes=2 nodes=3 nodes=4
scripts/pauses --rate 6000 --warmup 15 /var/tmp/pauses nodes=3
```

| Nodes | Transactions a second | The scan ends after | Survivor | Bystander | Any, with no fault |
| --- | --- | --- | --- | --- | --- |
| 2 | 19,700, 80% of the most | 47 (57) | 903 (1,975) | 66 (102) | 53 (142) |
| 3 | 20,600, 80% of the most | 52 (76) | 1,874 (3,492) | 112 (191) | 218 (1,966) |
| 4 | 15,500, 80% of the most | 47 (63) | 1,550 (4,930) | 148 (282) | 612 (1,981) |
| 3 | 6,000 | 36 (43) | 81 (122) | 37 (57) | 15 (24) |

The goal of 100 ms is **missed**. Recovery ends in time, but at 80% these cores have nothing to spare for the backlog and the
blocks that must be replayed, and with 3 or 4 nodes they barely keep up with no fault. At 2,000 a second, below, 2 and 4 nodes meet it.

## How the pause grows

Each row changes one thing from 16 nodes with 2 million locks and a 1 GiB cache each, killed 15 s after the load began. Up to
4 nodes have 2 GiB. Each has three kills at 2,000 transactions a second, at `5b64304`. All processes shared 8 cores, so
with 16 or 32 nodes the survivors also wait for a core.

```sh
scripts/pauses --rate 2000 --repeat 3 --warmup 15 /var/tmp/pauses kill locks=125000 nodes=8 cache=128MiB age=120
```

| Change | Fence | Remaster | Scan | Survivor wait | Any wait with no fault |
| --- | --- | --- | --- | --- | --- |
| None: 32 million locks | 30 (42) | 66 (98) | 56 (97) | 100 (135) | 26 (56) |
| 8 million locks | 28 (31) | 65 (70) | 56 (61) | 93 (101) | 35 (81) |
| 2 million locks | 24 (29) | 45 (50) | 46 (50) | 82 (85) | 26 (40) |
| 2 nodes | 25 (26) | 31 (31) | 36 (53) | 67 (78) | 7 (7) |
| 4 nodes | 25 (27) | 50 (62) | 40 (50) | 75 (78) | 7 (10) |
| 8 nodes | 21 (28) | 41 (57) | 42 (53) | 61 (81) | 12 (16) |
| 32 nodes, 64 million locks | 68 (124) | 140 (254) | 122 (225) | 753 (822) | 348 (434) |
| A cache of 128 MiB | 22 (39) | 58 (77) | 45 (73) | 83 (118) | 39 (42) |
| Killed after 120 s | 36 (39) | 75 (76) | 69 (71) | 90 (100) | 30 (58) |

The phases are timed from the kill to their end. The fence waits for the kernel to free the dead process's memory, at about
8 ms for each GiB. A node with tens of gigabytes is therefore found out by its silence, as a frozen one is.

## Overload

`scripts/pauses /var/tmp/pauses overload` offered 16 nodes on 8 cores twice the 13,700 a second that they sustained, for ten
minutes, at `5b64304`. **No node was evicted.** They went on committing 11,600 a second.

## On separate machines

On [sixteen machines, with an earlier commit](skew.md#with-a-hub-and-compression), at 40,000 transactions a second and with no extra locks, four nodes were killed in turn, the last of them the hub.
Measured once, shortly before commit `a203cd0`, with compressed traffic.

| Recovered after | Survivor | Orphan | Bystander | Any, with no fault | During a rejoin |
| --- | --- | --- | --- | --- | --- |
| 98 (109) | 541 (1,622) | 882 (1,616) | 156 (216) | 380 (433) | 531 (587) |

The worst waits follow the hub's death, while its successor fetches the hot leaves.

The next table is of three nodes with two threads and 2 million locks each, on machines of their own. A fourth had storage and 1,700 clients, at
2,000 transactions a second over a million accounts. The machines were joined by tunnels, and a transaction took about 11 ms.
Measured at `74af421` with [`baton bench watch`](../docs/internals/benchmark.md#on-separate-machines).

| Fault | Faults | Survivor | Orphan | Bystander | Any, with no fault |
| --- | --- | --- | --- | --- | --- |
| A node loses power | 10 | 356 (403) | 1,029 (1,044) | 37 (58) | 31 (40) |
| A node is cut off from all others | 9 | 342 (376) | 1,098 (1,129) | 31 (45) | 43 (49) |

## Beside Galera and the baseline

Three nodes on one 32-core machine, one system after another, with 63 clients that update single rows of a million at 3,000 a second.
Other work kept the machine busy, though at a lower priority. Each figure is the survivors' wait, over four faults.

```sh
scripts/galera-pauses --repeat 4 /var/tmp/galera
baton bench failover --nodes 3 --node-threads 4 --cache 1GiB --accounts 1000000 --mix move=1 --skew 0 -c 63 \
    --rate 3000 --faults kill,freeze --repeat 4 --down 2 --warmup 13
```

| | Killed | Frozen |
| --- | --- | --- |
| MariaDB 10.11 Galera with `evs.suspect_timeout=PT0.31S`, under sysbench | 444 (466) | 491 (1,443) |
| Baton's [baseline](baseline.md) | 84 (111) | 385 (399) |
| Baton at `82afecc` | 35 (37) | 273 (277) |

The machine's noise shows in Baton's last run too: one wait between two freezes, with no fault, was 759 ms.
