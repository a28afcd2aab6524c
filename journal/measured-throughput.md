# Throughput, as measured before 0.7.0

What a node's failure costs is under [Pauses](measured-pauses.md).

## Throughput

```sh
cargo build --release
PG_BIN=/path/to/postgresql-18/bin scripts/compare-with-postgres --seconds 4 /var/tmp/comparison
```

It takes about six minutes. Measured once, at commit `54604a4`, on one 32-core AMD EPYC virtual machine with 125 GiB of memory, which also ran the clients.
Baton has one storage server, and 3 nodes of 6 threads or 1 node of 12, each with a 6 GiB cache. PostgreSQL 18.6 has `shared_buffers=16GB wal_buffers=64MB
maintenance_work_mem=1GB max_wal_size=12GB checkpoint_timeout=30min jit=off`. They take turns on the same cores, with syncs on and without TLS.

[Ferrowing](../docs/internals/benchmark.md) has 10 million accounts. The other workloads are pgbench's, prepared, at scale 100: its own two, and those in
[`scripts/pgbench/`](../scripts/pgbench). Clients are spread over Baton's nodes without regard to keys.

| Thousands of transactions a second | Clients | Nodes | Baton | PostgreSQL | Ratio | Goal | Longest wait: Baton, PostgreSQL |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Ferrowing | 64 | 1 | 36.2 | 29.6 | 1.2 | 2: **missed** | 38 ms, 195 ms |
| Ferrowing | 64 | 3 | 30.5 | 29.6 | 1.0 | 2: **missed** | 24 ms, 195 ms |
| Ferrowing | 512 | 1 | 68.7 | 20.9 | 3.3 | 2: met | 29 ms, 3.0 s |
| Ferrowing | 512 | 3 | 56.6 | 20.9 | 2.7 | 2: met | 99 ms, 3.0 s |
| Uniform transfers | 256 | 1 | 51.2 | 31.6 | 1.6 | 2: **missed** | 58 ms, 172 ms |
| Uniform transfers | 256 | 3 | 52.4 | 31.6 | 1.7 | 2: **missed** | 51 ms, 172 ms |
| Hot transfers (Zipf 1.1) | 64 | 3 | 20.7 | 5.6 | 3.7 | 5: **missed** | 25 ms, 618 ms |
| Hot transfers | 3,000 | 3 | 34.7 | 0.5 | 71 | 5: met | 1.2 s, 19 s |
| tpcb-like | 256 | 3 | 12.2 | 12.1 | 1.0 | 1: level | 147 ms, 429 ms |
| Select-only | 256 | 3 | 322 | 163 | 2.0 | 1: met | 17 ms, 130 ms |
| Inserts, with a bigserial key and an index on the time | 256 | 3 | 61.6 | 33.8 | 1.8 | 2: **missed** | 25 ms, 92 ms |

| 10 million rows, one worker | Baton | PostgreSQL |
| --- | --- | --- |
| `COPY` | 10.7 s | 13.5 s |
| `CREATE INDEX` | 5.4 s | 7.2 s |
| `count`, `sum` and `max` of the table | 0.92 s | 1.06 s |

9,000 connections opened in 1.0 s, and each added 11 KiB to the nodes' memory. That leaves out the client's share of the password check: pgbench takes 15 s over as many.

The books were correct after every Ferrowing run, and no pgbench transaction failed.

- PostgreSQL is faster with 64 clients than with 512. Taking each system's better row, Ferrowing's ratio is 2.3 on one node and 1.9 on three, with a p99 of 15 and
  24 ms against PostgreSQL's 35. On hot transfers it is 6.2.
- Figures on such machines drift by a third from hour to hour, and more for Baton, whose threads wait for each other whenever the host takes a core away. Other runs of nearly the same
  code gave from 20,000 to 31,000 on Ferrowing with 64 clients and 3 nodes, and from 21,000 to 56,000 on uniform transfers.
- Runs this short say nothing of sustained load. [Endurance](#endurance) does.
- Loops that have just had work keep looking for more, so a cluster under moderate load shows more processor time than it needs.

### Keys in one order

The inserts above drew their keys from a cached sequence. With the default, ordered `bigserial`, three nodes made 70,900, 73,600 and 71,500 a second, beside PostgreSQL 18's 50,000, 35,900 and 42,100.
A fourth, shorter run made 11,500 beside 32,300, for a reason that is not known. The machine had other work throughout.

```sh
scripts/compare-with-postgres --scale 1 --rows '^inserts' /var/tmp/comparison
```

### A payment as one call

```sh
baton bench --url "$URL" --accounts 1000000 --payment function --skew 0.9 -c 512 --duration 6 --discard 1
```

Three nodes of `baton up --cache 4GiB` and PostgreSQL 18.6 took turns three times on one 32-core AMD EPYC virtual machine, at commit `129f4fcc` without link-time optimization.
PostgreSQL had `shared_buffers=12GB wal_buffers=64MB max_wal_size=12GB checkpoint_timeout=30min jit=off`, and the best of [the client counts tried](interpreter.md#speed). The books were correct.

| Thousands of transactions a second | Baton, 512 clients | PostgreSQL | Ratio | Goal | Median p99: Baton, PostgreSQL |
| --- | --- | --- | --- | --- | --- |
| Uniform accounts (`--skew 0`) | 52.0; 54.5; 56.0 | 42.8; 49.5; 51.9, with 64 clients | 1.1 to 1.2 | 2: **missed** | 21 ms, 3 ms |
| Hot accounts | 40.5; 42.6; 46.4 | 25.5; 25.8; 28.0, with 32 clients | 1.6 to 1.7 | 3: **missed** | 141 ms, 12 ms |

### Hot rows, statement by statement

Eight two-thread nodes, storage, a proxy and the clients shared eight cores, as PostgreSQL 18 and its clients did. A relay added 2.5 ms to every round trip but that from the client to its proxy. The first two columns have 16 clients on
one row, and the others 64. Cells have transactions a second, and the longest wait in seconds, from one run of 14 s without its first five. Baton was built without link-time optimization. [The journal](moving-sessions.md#gathering-at-once) has the rates without the delay.

| | `UPDATE` | `FOR UPDATE` first | Ferrowing | Locking ledger | tpcb-like | TPC-C-like | `SKIP LOCKED` queue |
| --- | --- | --- | --- | --- | --- | --- | --- |
| PostgreSQL | 292 (0.4) | 162 (14) | 4,291 (0.6) | 1,577 (0.9) | 1,252 (0.4) | 808 (0.4) | 2,972 (0.04) |
| Baton | 306 (0.06) | 77 (0.2) | 2,848 (0.1) | 1,123 (0.6) | 1,276 (0.1) | 647 (0.3) | 1,244 (0.3) |

## Sixteen machines

```sh
baton bench --url "$URL" -c 9000 --rate 60000 --duration 315 --discard 15 \
    --share 1/4 --leader client1:7000     # on each of four client machines, with its own share
```

Sixteen nodes of six threads, one storage server and four clients each had a virtual machine of 8 cores. A round trip took 2 ms when idle, and machines lost up to 3.5 cores to their neighbours.
The 10 million accounts fit in the caches, and connections were spread without regard to keys. Each row is **one run**, at commit `16f7da69` without link-time optimization, and leaves out its first 5 to 25 s.

The *skeleton* is a program that only sends Ferrowing's messages and keeps its lock queues. It ran on the same machines. So did PostgreSQL 15, on storage's machine with no standby, for 7 s with 256 clients.

| Ferrowing | Clients | Seconds | A second | p99 | Beside it | Goal |
| --- | --- | --- | --- | --- | --- | --- |
| Pipelines, flat out | 9,000 | 15 | 87,200 | 317 ms | Skeleton: 138,000 | Four fifths of the next row: **missed** by 2% |
| The same with `--skew 0` | 9,000 | 10 | 111,600 | 203 ms | | |
| Pipelines, offered 60,000 | 9,000 | 300 | 59,800 | 2.9 s | Skeleton: p99 of 150 ms | 1.5 times that p99: **missed** |
| The same through three kills | 9,000 | 65 | 60,600 | 9.2 s | | No survivor over 400 ms: **missed** |
| `--payment function` | 2,000 | 18 | **740** | 29 s | PostgreSQL: 10,200 | 30,000: **missed** |

The rest went through a [proxy](../docs/proxy.md) on each client machine, flat out and with `--no-outcomes`.

| Ferrowing | Clients | Seconds | A second | p99 | PostgreSQL | Goal |
| --- | --- | --- | --- | --- | --- | --- |
| `--stepwise` | 256 | 9 | 2,830 | 1.6 s | 3,550 | Its rate: **missed** |
| `--payment locking` | 256 | 14 | 700 | 5.7 s | 1,640 | Half of it: **missed** |
| `--stepwise --reservable` | 9,000 | 10 | 57,600 | 379 ms | | 60,000: **missed** |
| The same with `--hot-account` | 2,000 | 8 | 11,800 | 548 ms | | 20,000: **missed** |

- In the five minutes, no second had under 52,000. The median wait was 90 ms, but some connections fell up to 23 s behind.
- One kill was of the node with the most log. A bystander waited at most 389 ms. Survivors waited up to 14.6 s, which includes a backlog of 2 s or more from before the kills.
- **The function payments fell into a convoy** of row locks within three seconds, and stayed there. Commit `d4acb498` is meant to end such convoys, and has not been run on these machines.
- When a full load starts on cold caches, p99 is up to 2 s for the first three seconds, and the rate rises for half a minute.
- The books were correct after every run but the last, whose check was cut short by the run's time limit.

## Data larger than the caches

```sh
baton up --cache 540MiB --threads 2 --dir DIR
scripts/large-data --seconds 15 --gigabytes 16 "$URL"
baton bench failover --dir DIR --cache 540MiB --node-threads 2 --accounts 1000000 --skew 0 \
    --connections 1000 --rate 5000 --faults kill,kill-all --repeat 3 --down 1 --warmup 4
```

Three nodes, storage and the clients shared one 8-core virtual machine. The table took 17.5 GiB, which is 11 times the nodes' caches. The storage server has a cache of its own, of 2.6 GiB.
For the last command, `DIR/storage-1` was a link to `DIR/storage`, and the superuser's password was the secret.

| At `77d4ccc`, 512 clients | A second | Blocks read from storage a second | Blocks written | Longest wait |
| --- | --- | --- | --- | --- |
| Look-ups | 22,400 | 19,500 | 1,800 | 100 ms |
| Transfers | 12,000 | 20,300 | 8,800 | 256 ms |

Both stop at about 20,000 reads a second. The balances added up afterwards.

| At `ccfa537`, in ms: median of three (worst) | With that table | Without it |
| --- | --- | --- |
| Survivor wait after `kill -9` | 60 (81) | 68 (89) |
| Longest wait after killing every process | 595 (606) | 461 (551) |

The load in those runs was Ferrowing's, and did not touch the large table. After a clean stop, `baton up` was ready in 0.12 s.

## Two terabytes

`baton generate` made 1.45 billion accounts with ten ledger entries each, which is 2.05 TB and eight times all caches, in **one copy** on 100 block servers of one core.
Sixteen nodes with caches of 14 GiB, three root mirrors and four clients had 8 cores each. The 9,000 connections had no TLS, and used all keys. The load itself took 26 million locks.
The virtual machines were joined by tunnels, which carry about 25,000 packets a second from each, and the slowest served half as much as the fastest.

`scripts/two-terabytes` has the settings, and makes a run like the third row. Each row is one run, shortly before commit `16f7da69` and without link-time optimization.
[The journal](two-terabytes.md#the-full-size) has the exact steps. The books of all runs were checked together, and were correct.

| Ferrowing, as pipelines | Seconds | A second | p50 | p99 | Skeleton, with 8 KiB blocks and no faults |
| --- | --- | --- | --- | --- | --- |
| Flat out | 3 times 15 | 76,400; 76,200; 68,600 | | | 164,000 |
| Offered 40,000, through a kill, a freeze and a double kill | 135 | 39,900 | 77 ms | 786 ms | |
| Offered 60,000, through three kills, a freeze and a double kill | 600 | 59,800 | 494 ms | **29 s** | p99 of 61, 63 and 172 ms |

So the rate is nearly held, but the goal of twice the skeleton's p99 is **missed**. Each connection stays with its node, and some fell up to 64 s behind, most likely those of the slowest machines.
In that run one more node was evicted with no fault injected, and was back in 0.6 s.

| In ms: median (worst) | Faults | Any block could be had after | Bystander | Bystander, with no fault | Survivor |
| --- | --- | --- | --- | --- | --- |
| At 40,000 | 4 nodes | 168 (394) | 152 (170) | 168 (168) | 2,400 (3,180) |
| At 60,000 | 7 nodes | 199 (375) | 200 (345) | 153 (168) | The backlog |

The survivors' goal of 500 ms is **missed** too. At 40,000, seconds with no fault had waits of up to 3.4 s.

| At that size | Took |
| --- | --- |
| Generating, on all servers at once | 145 s for the slowest, and 74 s for the median one |
| Checking the books | 5.7 minutes |
| `baton check`, which found 251 million blocks sound | 19.4 minutes |

While one-core block servers were the limit, 2, 4 and 8 of them made 2,440, 3,590 and 7,530 transactions a second. That was one run each, on eight nodes with 27 GB of generated data in one copy and uniform keys.

## Endurance

```sh
baton up --cache 1GiB --threads 2
scripts/endurance "$STORAGE" "$URL"
```

64 clients run flat out for 30 minutes, each transaction with two updates, a delete and an insert, on two tables of a million rows. Measured at commit `77d4ccc`, with three nodes, storage and
the clients on one 8-core virtual machine. Sizes are in MiB at the end of each stretch, and memory is that of the three nodes together.

| Minutes | A second | Longest wait | Memory | Log | Blocks |
| --- | --- | --- | --- | --- | --- |
| 1 to 5 | 16,800 | 40 ms | 2,139 | 672 | 500 |
| 6 to 10 | 17,800 | 54 ms | 2,201 | 672 | 514 |
| 11 to 15, beside a report | 15,400 | 60 ms | 4,098 | 640 | 2,043 |
| 16 and 17 | 10,100 | 97 ms | 4,678 | 544 | 2,135 |
| 18 to 30 | 14,800 | 50 ms | 4,678 | 672 | 2,137 |
| 31, with 2,048 clients | 17,500 | 4.1 s | 4,798 | 576 | 2,137 |

- The report held one snapshot for five minutes, and read both tables ten times, with the same balanced answer. The writers were 11% slower than in the ten minutes before.
- The old versions that it needed took 1.5 GiB, and the writers were 40% slower for two minutes after it ended. That space is reused, but not given back to the disk.
- Under overload, clients queued and throughput held.
