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
