# Releases against earlier ones

## 0.9.0

`fe6e0b84`, as `scripts/release` builds it, took turns three times with 0.8.0 (`efba5669`) and the baseline (`1acd967`) on one machine of 32 AMD EPYC cores. Those two had their own release profiles, which for 0.8.0 means fat LTO. *Plain* is a slightly earlier commit of 0.9.0, with neither a profile nor LTO.
Each used its own `baton bench`, and the books were correct in all. The machine waited for its host's cores for under 0.3% of the time that it ran. Cells have the runs in order.

### Payments and kills

The load was `baton bench --accounts 1000000 -c 512 --duration 6`, on `baton up --cache 2GiB --threads 6`, with direct connections. Locking had 32 clients, behind the proxy. Rates are of the last 4 s, and each p99 of all six.
The kills were `baton bench failover --accounts 1000000 --cache 2GiB --node-threads 6 --rate 10000 --faults kill --repeat 3 --warmup 4 --down 1`.

| | `1acd967` | 0.8.0 | Plain | 0.9.0 | 0.9.0 to 0.8.0 |
| --- | --- | --- | --- | --- | --- |
| Pipelines, thousands a second | 69.3; 65.2; 70.7 | 55.0; 49.6; 58.0 | 49.9; 46.1; 51.7 | 75.6; 69.9; 72.6 | 1.32 |
| Their p99, ms | 36; 39; 37 | 24; 25; 23 | 27; 30; 27 | 19; 19; 19 | |
| Statement by statement | 11.3; 10.6; 11.5 | 19.4; 17.8; 20.2 | 17.4; 17.4; 16.6 | 23.7; 22.9; 24.6 | 1.22 |
| Their p99, ms | 1,317; 1,212; 1,356 | 400; 421; 377 | 429; 412; 453 | 326; 326; 314 | |
| Function | | 48.6; 44.2; 47.1 | | 46.0; 46.8; 65.1 | 0.99 |
| Locking | | 9.6; 8.2; 9.3 | | 11.3; 11.2; 11.7 | 1.21 |
| Survivors' wait through a kill, as the median of three, ms | 63; 90; 63 | 50; 43; 32 | | 33; 34; 31 | |
| The worst of those | 79; 101; 73 | 55; 44; 40 | | 41; 36; 36 | |
| The lost node's clients' wait | 64; 83; 63 | 25; 27; 22 | | 30; 32; 33 | |
| A bystander's wait | 9; 10; 9 | 10; 8; 9 | | **25; 33; 24** | |
| The p99 of that run | 36; 51; 36 | 20; 16; 13 | | 8; 10; 8 | |

- **The gain on payments is the build's.** The profile and LTO together give 1.45 times on pipelines and 1.36 statement by statement. Plain 0.9.0 is a tenth slower than 0.8.0 with LTO.
- Pipelines are only 5% faster than in the baseline, which is within its range, though their p99 is half. Statement by statement is twice as fast.
- The function shows no gain: two runs were level with 0.8.0, and one was far faster. The lowest of [the manual's three](../docs/performance.md#payments) was 57.6.
- The survivors' median wait lies inside 0.8.0's range. **A bystander waits 16 ms longer than in either earlier version,** and the lost node's clients 7 ms longer than in 0.8.0. Neither was traced.

### Applications, on a starved machine

These are of `bd915c7a`, built like the release but with the profile of `fe6e0b84`. **The host withheld up to a sixth of the machine's processor time, in bursts, so they rank the programs and no more.** A row gives that loss for each run, in core-seconds. Every check of the data passed.

It took turns with 0.8.0 in `scripts/applications/run.py --targets proxy,direct --seconds 4`, on three nodes of six threads. Figures are thousands a second.

| | Proxy, 0.8.0 | Proxy, 0.9.0 | Direct, 0.8.0 | Direct, 0.9.0 |
| --- | --- | --- | --- | --- |
| `ledger` | 0.9; 1.1; 0.9 | 16.2; 5.2; 13.7 | 2.8; 1.2; 0.9 | 13.7; 7.0; 12.6 |
| `checkout` | 1.8; 1.6; 1.0 | 5.0; 3.1; 5.0 | 1.3; 2.3; 1.0 | 4.8; 2.2; 6.7 |
| `parcels` | 2.6; 4.8; 1.8 | 7.2; 9.7; 13.5 | 4.3; 4.8; 1.6 | 12.1; 7.7; 11.4 |
| `wholesale` | 4.9; 4.5; 0.5 | 14.5; 7.9; 15.7 | 5.6; 5.0; 1.3 | 17.4; 7.3; 12.8 |
| `api` | 11.6; 17.5; 3.9 | 35.2; 8.6; 39.1 | 26.8; 30.2; 6.0 | 52.1; 7.5; 9.1 |
| Withheld, of 1,550 for both targets | 136; 80; 264 | 48; 188; 41 | | |

0.8.0 lost more to the host in two of the three rounds, so these overstate the gain. On a quiet machine, `e904622e` and 0.8.0 ran three times each for 5 s, both with neither a profile nor LTO. The ratios of their medians, in the table's order, were 5.1, 2.7, 2.1, 1.8 and 1.8 behind the proxy
with 12 threads, and 2.8, 1.3, 1.1, 2.1 and 1.3 direct with six. The geometric mean of the latter is 1.6. For `parcels` direct, the ranges overlapped.

With `--threads 2 --targets relay,proxy --seconds 5`, a node is full. Only the third run was quiet.

| | One node behind the proxy | Three | Ratio in the third run | Goal |
| --- | --- | --- | --- | --- |
| `ledger` | 3.5; 6.1; 8.9 | 2.5; 5.8; 7.4 | 0.84 | 1 |
| `checkout` | 1.1; 2.7; 5.1 | 2.2; 3.7; 4.0 | 0.78 | 1.25 |
| `parcels` | 2.3; 6.2; 9.1 | 6.2; 7.8; 8.1 | 0.90 | 1.25 |
| `wholesale` | 2.5; 4.6; 6.6 | 6.9; 7.0; 9.5 | 1.45 | 2 |
| `api` | 5.3; 14.0; 22.3 | 21.8; 15.9; 32.9 | 1.48 | 2 |
| Withheld, of about 2,100 for both | 106; 14; 1 | | | |

The kills were `--threads 12 --targets proxy --kill --seconds 16`, at 70% of [the manual's rates](../docs/performance.md#applications). A cell has the longest wait in the second before the kill, and then the longest after it, in ms. Most runs did not carry their rate.

| | Offered | First | Second | Third | `fe6e0b84`, on a quiet machine, at 86 to 111% of that rate |
| --- | --- | --- | --- | --- | --- |
| `ledger` | 13,278 | 37; 749 | 114; 1,343 | 6,011; 10,149 | 15; 56 |
| `checkout` | 7,296 | 4,697; 9,467 | 4,220; 4,318 | 7,612; 13,640 | 28; 47 |
| `parcels` | 14,791 | 6,989; 13,028 | 2,717; 5,053 | 7,033; 10,946 | 18; 36 |
| `wholesale` | 11,454 | 6,717; 12,259 | 1,908; 3,446 | 40; 147 | 32; 201 |
| `api` | 41,178 | 7,954; 14,468 | 4,478; 9,281 | 4; 33 | 8; 35 |
| Withheld, of 3,300 | | 542 | 306 | 394 | 5 |

The host is the likely cause, since 0.8.0 slowed as much in the same minutes. But `bd915c7a` had no quiet run of all five, so a fault of its own is not ruled out.

### The pause with full caches

`scripts/kill-busiest --accounts 40000000 --cache 8GiB --fill` left 6.8 GiB of blocks on each node. At `fe6e0b84` and 14,100 to 14,200 a second, the longest waits were 1,638, 1,401 and 234 ms, **against a goal of 200**. The host withheld 4, 8 and 0 core-seconds of about 2,500.
The kill's own second had 191, 177 and 137 ms. In the first two runs the survivors then made 10,000 to 13,500 a second for 6 s. The plain program, at its own 70% of 10,600, waited 173 ms in one run.
The kill comes about 20 s after the load began, and [a large cache takes a minute to shadow](warm-successor.md#what-is-left). That may be the cause, but it was not traced.

## 0.7.0

Did a release's worth of features cost speed? `d9ae64b6` took turns with 0.6.0 (`234857e`) and the baseline (`1acd967`) on one machine of 32 cores. Each had its own release profile, without debug information, and its own `baton bench`.
Three rounds were planned, and **time allowed two**. In the first, the machine waited for its host's cores a third as long as it ran. In the second it hardly waited. The books were correct in all.

### Three nodes

The load was `baton bench --accounts 1000000 -c 512` for 5 or 6 s, on `baton up --cache 2GiB`. The kills were `baton bench failover --rate 10000 --faults kill --repeat 3 --warmup 4 --down 1`. Cells have the disturbed round, and then the quiet one.

| | `1acd967` | `234857e` | `d9ae64b6` |
| --- | --- | --- | --- |
| Pipelines, thousands a second | 43.7; 64.5 | 35.5; 75.0 | 35.4; **60.2** |
| Their p99, ms | 54; 34 | 39; 22 | 37; 21 |
| Statement by statement, thousands a second | 6.1; 10.0 | 5.8; 17.6 | 10.7; 20.5 |
| Their p99, ms | 1,872; 1,329 | 1,361; 414 | 685; 355 |
| Survivors' median wait through a kill, ms | 121; 42 | 81; 18 | **2,309**; 23 |
| The p99 of that run, ms | 572; 15.8 | 76; 4.0 | 2,224; **10.5** |

The 2,309 ms were a backlog: that run's median wait was 1.2 s, so its 64 clients did not hold 10,000 a second. Minutes before, 64 clients had made 9,700 flat out, and they made 34,000 once the machine was quiet. The older commits did keep up in that round, and we can't say how much of the difference was the host's.

An earlier check on a quiet machine, at `5c5c7eaf` without LTO, offered 5,000 a second on 500,000 accounts. Survivors waited 19, 16 and 16 ms, against 16, 16 and 19 at `234857e`. The runs' p99 was 7.2, 5.8 and 6.2 ms, against 4.0, 3.9 and 3.9.

So statements one by one are faster than in 0.6.0, pipelines are up to a fifth slower, and the p99 at a moderate rate is worse. The wait through a kill is level at 5,000 a second, and 5 ms longer at 10,000.

### Processor time

These are µs of the nodes' time for a transaction, by [the method with the floor](processor-time.md#against-a-floor), with 3 million accounts. The two commits ran at the same time, twice.

| | Floor | `234857e` | `d9ae64b6` | Times the floor | Goal |
| --- | --- | --- | --- | --- | --- |
| Pipelines, one node | 21; 16 | 107; 83 | 129; 97 | 6.1; 6.1 | 3 |
| Pipelines, three nodes | | 201; 133 | 252; 174 | 12.0; 10.9 | 5 |
| Statements, one node | 91; 60 | 216; 151 | 193; 136 | 2.1; 2.3 | 1.6 |
| Statements, three nodes | | 504; 318 | 424; 313 | 4.7; 5.2 | 3 |

All four goals are missed, and **a pipeline costs 17 to 31% more than in 0.6.0**. That has not been traced. Additions, posts, the counts of statements and waits, and automatic `ANALYZE` all show in the profile, each with a few percent at most.
Storage's time for a pipeline rose too, by 30 to 43%. A search over the commits with this measurement is the next step.

### Against PostgreSQL

[The manual of the time](figures-of-0.7.0.md#one-machine) has the ranges. These are the three rounds, in thousands a second, with the clients in brackets. The first was disturbed.

| | Baton | PostgreSQL 18.6 |
| --- | --- | --- |
| Pipelines | 25.6; 61.8; 56.2 (512), and 9.7; 34.7; 34.1 (64) | 9.0; 16.3; 15.4 (512), and 13.6; 23.3; 21.4 (64) |
| Function | 23.0; 51.8; 48.4 (512), and 5.5; 18.3; 12.8 (32) | 7.8; 12.7; 12.3 (512), and 13.1; 22.4; 18.0 (32) |
| Statement by statement | 5.4; 15.7; 16.0 (512), and 2.9; 10.3; 10.5 (32) | 6.5; 11.4; 10.2 (512), and 9.9; 16.1; 15.5 (32) |
| Locking | 3.2; 7.7; 7.7 (512), and 3.3; 9.1; 8.4 (32) | 4.5; 7.1; 6.7 (512), and 7.2; 11.4; 11.6 (32) |
| Pipelines, uniform keys | 27.7; 65.5; 63.8 (512) | 24.1; 42.8; 48.6 (64) |
| Function, uniform keys | 23.9; 52.8; 47.7 (512) | 24.0; 40.9; 44.5 (64) |
| Statement by statement, uniform keys | 20.9; 52.1; 54.7 (512) | 15.9; 25.3; 28.7 (64) |

### The pause on sixteen nodes

That manual's table replaced one from `afb27af`, at 20,700 a second, in which survivors waited 97 (215) ms through ten kills, 143 (239) through eight double kills and 313 (415) through eight freezes. The new ten kills gave 189 (753), on a machine that waited
for its host a quarter as long as it ran. The two did not take turns, so that neither shows nor rules out a longer pause.
