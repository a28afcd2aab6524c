# The figures of 0.7.0 and 0.8.0

The manual of 0.8.0 gave these, from six commits of 0.7.0 and before. [Today's](../docs/performance.md) are of one commit, and describe the benchmark. These stay for what has not been measured again: freezes and double kills, applications that contend, other shapes of payment on separate machines, and checks and backups of large data.

All of these commits precede two fixes: each reply in a block waits for storage, and each commit hears from half of the nodes. With all repairs since 0.7.0, three busy nodes on one machine are [slower](cost-of-the-second-repairs.md#with-the-later-repairs). Between machines, expect the statement-by-statement and locking rates on hot rows to be well below those given here.

The machines are virtual, and their speed drifts by a third from hour to hour, so compare only figures within a row. A commit marked † was built without link-time optimization.

## One machine

One 32-core AMD EPYC machine with 125 GiB ran storage, three nodes and the clients, and then PostgreSQL 18.6 with its clients, all without encryption. PostgreSQL had 12 GB or more of `shared_buffers` and `wal_buffers=64MB max_wal_size=12GB checkpoint_timeout=30min jit=off`.

```sh
PG_BIN=/path/to/postgresql-18/bin scripts/compare-with-postgres --seconds 4 --scale 20 /var/tmp/comparison
```

There were 2 million accounts, at commit `d9ae64b6`. Each cell has the median of three runs, with the better of [the numbers of clients tried](against-earlier-releases.md#against-postgresql). Every lowest ratio is from one round in which the machine was short of cores. With hot accounts, Baton's statement-by-statement and locking payments went through the proxy.

| Transactions a second | Baton | Clients | PostgreSQL | Clients | Ratio, and its range |
| --- | --- | --- | --- | --- | --- |
| Pipeline | 56,200 | 512 | 21,400 | 64 | 2.6 (1.9 to 2.6) |
| Function | 48,400 | 512 | 18,000 | 32 | 2.3 (1.8 to 2.7) |
| Statement by statement | 15,700 | 512 | 15,500 | 32 | 1.0 (0.5 to 1.0) |
| Locking | 8,400 | 32 | 11,400 | 32 | 0.7 (0.5 to 0.8) |
| Pipeline, no hot accounts | 63,800 | 512 | 42,800 | 64 | 1.3 (1.1 to 1.5) |
| Function, no hot accounts | 47,700 | 512 | 40,900 | 64 | 1.1 (1.0 to 1.3) |
| Statement by statement, no hot accounts | 52,100 | 512 | 25,300 | 64 | 1.9 (1.3 to 2.1) |

The floor is a server that is hard-wired to these statements. It takes about 20 µs of processor time for a pipeline. [One node takes 6 times that, and three nodes 11 to 12 times](against-earlier-releases.md#processor-time), so on one machine one node is faster than three. That is 17 to 31% more than in 0.6.0. With 9,000 connections, [the proxy costs](proxy.md#the-cause-was-waking) about 8% of the highest rate, and 14% in the worst run.

With a partition of the ledger for each of 14 months, the pipelines [kept 67 to 82% of their rate](partitions.md#figures) on a crowded machine, and dropping a month made no payment take over 28 ms.

### The pause

The same kind of machine ran 16 nodes of one thread and a 1 GiB cache, with 9,000 connections that offered 20,000 transactions a second, at commit `d9ae64b6`. The nodes held 32 million locks, on blocks that the load did not use.

```sh
scripts/pauses --rate 20000 --repeat 10 --warmup 20 /var/tmp/pauses kill -- --accounts 2000000
scripts/pauses --rate 20000 --repeat 3 --warmup 10 /var/tmp/pauses double-kill,freeze -- --accounts 2000000
```

Times are in milliseconds, as the median over the faults with the worst in brackets. A wait runs from when a transaction was due until it commits. A *bystander* is a client that needs none of the lost node's rows.

| Fault | Faults | Any block could be had after | Longest wait on a surviving node | Of the lost node's clients | Of a bystander | With no fault |
| --- | --- | --- | --- | --- | --- | --- |
| `kill -9` | 10 | 59 (90) | 189 (753) | 231 (400) | 63 (194) | 107 (283) |
| Two kills | 3 | 52 (52) | 193 (422) | 122 (133) | 82 (154) | 27 (101) |
| Freeze | 3 | 247 (262) | 307 (350) | 1,082 (1,288) | 70 (185) | 34 (37) |

The machine was short of cores during the ten kills, and the longest wait at any time in that run was 1.6 s. A frozen node's clients were connected directly, and waited 1,000 ms before they gave up on it.

Three nodes of six threads behind the proxy were offered 70% of their ceiling by 96 connections, and the node with the most sessions was killed. Any client's longest wait was [80 to 179 ms](warm-successor.md#with-the-other-changes-of-its-time) in eight runs of Ferrowing on 32 cores, at commit `499bbef0` with one later change. Two runs whose clients were over a second behind before the kill are left out. In one run each of `scripts/applications/run.py --targets proxy --threads 6 --kill`, it was 65 ms on `ledger` at `--rate 5000`, and 1.3 s on `checkout` at `--rate 4200`.

Behind the proxy, a lost node's clients [waited up to 0.08 s longer](proxy.md#on-separate-machines) than the others at 950 payments a second, and up to 0.32 s longer with 2,000 a second more, which misses the goal of 0.1 s. That was `tests/clients/proxy_waits.py` at commit `dbbcbfab`, with three nodes on four-core machines and round trips of 2 ms.

### Applications that contend

The same kind of machine ran eight nodes of eight threads behind the proxy, at commit `00429b4a` †, and then PostgreSQL 18 with 8 GB of `shared_buffers`. Each application had 64 clients that sent one statement at a time. Each figure is from the last 3 or 4 s of one short run, and the data was correct afterwards.

```sh
scripts/contention/run "$URL" 6
```

| Transactions a second | Baton | PostgreSQL | Ratio | Ratio with 2.5 ms added to each round trip |
| --- | --- | --- | --- | --- |
| The benchmark with `--stepwise` | 20,100 | 17,400 | 1.2 | 0.61 |
| A ledger that locks both accounts | 8,790 | 10,900 | 0.80 | 0.67 |
| pgbench's tpcb-like | 8,930 | 7,060 | 1.3 | 0.97 |
| Orders and payments like TPC-C's | 6,620 | 7,490 | 0.88 | 0.67 |
| A `SKIP LOCKED` queue | 6,870 | 14,000 | 0.49 | 0.50 |
| Tickets, with a foreign key to the hot row | 13,700 | 1,320 | 10 | 1.7 |
| Invoice numbers without gaps | 6,190 | 3,350 | 1.8 | 0.62 |
| sysbench-tpcc with 8 warehouses, which is not in the script | 1,130 | 2,720 | 0.42 | Not run |

The queue's slowest job took 213 ms, and 615 ms with the delay.

## Sixteen machines

Sixteen nodes of six threads, one storage server and four clients each had a machine of 8 cores, 1 to 2 ms apart. The 10 million accounts fit in the caches. Each row is one run. Set A was at commit `16f7da69` †, and set B on other machines shortly before `6fbbd0e1` †.

```sh
baton bench --url "$URL" -c 9000 --rate 60000 --duration 315 --discard 15 \
    --share 1/4 --leader client1:7000     # on each client machine, with its own share
```

The floor here is a program that only sends the benchmark's messages and keeps its lock queues. PostgreSQL 15 had one such machine, 256 clients and no standby. The last four rows went through the proxy.

| Shape | Set | Clients | Seconds | A second | p99 | Beside it |
| --- | --- | --- | --- | --- | --- | --- |
| Pipeline, as fast as it goes | A | 9,000 | 15 | 87,200 | 317 ms | Floor: 138,000 |
| Pipeline, offered 60,000 | A | 9,000 | 300 | 59,800 | 2.9 s | Floor: p99 of 150 ms |
| The same through three kills | A | 9,000 | 65 | 60,600 | 9.2 s | |
| The same through one kill | B | 9,000 | 30 | 59,700 | 636 ms | |
| Function ‡ | B | 2,000 | 15 | 49,900 | 102 ms | PostgreSQL: 10,500 |
| Statement by statement | B | 256 | 21 | 3,880 | 987 ms | PostgreSQL: 4,480 |
| The same with `--reservable` | A | 9,000 | 10 | 57,600 | 379 ms | |
| That with `--hot-account` | B | 2,000 | 7 | 13,300 | 581 ms | |
| Locking ‡ | B | 256 | 22 | 1,620 | 2.7 s | PostgreSQL: 3,470 |

‡ The balances were not checked after these two runs. PostgreSQL had a client machine of its own for them, from which it made 7,260 statement by statement.

In set A, the median wait at 60,000 a second was 90 ms, but some connections fell up to 23 s behind. Through the kills, a bystander waited at most 389 ms, and clients that were already behind up to 14.6 s. In set B, a bystander waited 259 ms and the others up to 1.5 s. The function made about a fifth of its rate for the first 10 s, which the table leaves out.

## Two terabytes

`baton generate` made 1.45 billion accounts with ten ledger entries each, which is 2.05 TB and eight times all caches. They lay in three copies, in three zones, on 300 block servers of one core. Sixteen nodes with caches of 14 GiB and three root replicas had 8 cores each. There were 9,000 connections without TLS, and the load took 29 million locks. Each row is one run, of [a build](two-terabytes.md#three-copies-at-the-full-size) with the storage code of commit `30ea61a5` †. The books of all were checked together, and were correct. `scripts/two-terabytes` has the commands.

| Pipelines | Seconds | A second | p50 | p99 | A bystander's longest wait after a fault |
| --- | --- | --- | --- | --- | --- |
| As fast as it goes | 30 | 65,700 | 123 ms | 392 ms | |
| Offered 60,000, with a fault each minute | 600 | 57,200 | 1.8 s | 54 s | 702 ms |
| Offered 40,000, and a whole zone is killed | 90 | 39,100 | 213 ms | 19 s | 810 ms |

The faults were six kills of nodes, four of them in pairs, a freeze, a cut, a power loss, a block server's lost disk and a root replica's kill. One more node was evicted with no fault injected. The floor's p99 at 60,000 was 66 to 90 ms, with no faults.

The long waits are backlogs. A connection stays with its node, and some fell up to 114 s behind. After the zone's loss the rate was back within a second, but connections of the ten remaining nodes then fell up to 34 s behind.

| Command | Size | Took |
| --- | --- | --- |
| `baton check` | 2 TB, in one copy on 100 servers, shortly before commit `16f7da69` † | 19.4 minutes |
| `baton check` | 200 GB, in three copies on 96 servers | 3.5 minutes |
| `baton backup --parts 96`, to MinIO on 16 machines | The same | 98 s |
| `baton restore` of that, in 96 parts | The same | Stopped after 150 s, with 75 parts done |
