# What mirrors, encryption, the proxy and block servers cost

Each section is one measurement, at the commit that it names.

## What mirrors cost

These are from commit `afb27af` on separate virtual machines, about 1.5 ms apart: three nodes of 4 cores, two storage
machines of 2, and one of 4 for the clients and the third mirror. The load is `baton bench --accounts 1000000
--connections 768`, and the waits are from `baton bench watch` at `--rate 8000`.

| | One server | Three mirrors |
| --- | --- | --- |
| Transactions a second, flat out for 30 s | 28,600 | 24,600 and 24,900 (86%) |
| Longest wait of any client while a mirror is killed, frozen, and then wiped and rebuilt | | 148 ms |
| A node is killed: a survivor's wait, and an orphan's (worst of 3) | 427 and 620 ms | 624 and 855 ms |
| A node is killed, and a mirror killed or frozen with it (worst of 3) | | 417 and 530 ms |

The last two rows miss the aim of 500 ms. Recovery itself, up to the end of the log's scan, took 21 to 60 ms in them.

With everything on one 4-core machine, at commit `82afecc`, these are the worst of ten faults each:

```sh
baton bench failover --nodes 3 --node-threads 1 --cache 256MiB --storage-servers 3 --accounts 200000 \
    --connections 300 --rate 2000 --warmup 5 --down 1.5 --faults ...
```

| Fault | Survivor wait | Orphan wait | While the victims return |
| --- | --- | --- | --- |
| `kill-mirror` | 19 ms | | 40 ms |
| `freeze-mirror` | 15 ms | | 32 ms |
| `wipe-mirror` | 13 ms | | 56 ms |
| `kill` (a node) | 39 ms | 53 ms | 27 ms |
| `kill-with-mirror` | 35 ms | 41 ms | 128 ms |
| `kill-with-frozen-mirror` | 37 ms | 43 ms | 54 ms |

## What encryption costs

`scripts/encryption-cost DIR` runs Ferrowing with `BATON_ENCRYPT_LOOPBACK` off and on in turn, on three nodes and a
million accounts. These are its three rounds at commit 54604a4, on one 8-core AMD EPYC virtual machine that also ran
the clients. Throughput is flat out with 256 connections. Each wait is the median and the worst of ten kills, at 5,000
transactions a second with 1,000 connections.

| | Off | On |
| --- | --- | --- |
| Transactions a second | 22,096; 17,760; 20,021 | 17,361; 16,964; 18,374 |
| Survivor wait, ms | 53 (70); 72 (96); 49 (64) | 233 (304); 213 (287); 219 (275) |
| Orphan wait, ms | 71 (87); 83 (114); 64 (81) | 346 (387); 301 (461); 312 (426) |

Throughput falls by about 13%, and the pause is about four times as long. That comes from the dead node's clients all
reconnecting with TLS at once, and not from the cluster's own traffic. Over four kills each, survivors waited 239 ms (244)
with TLS for clients alone (`--node-arg=--tls`), and 51 ms (59) with everything on but only 100 connections.

## Waits behind the proxy

`tests/clients/proxy_waits.py` runs [the tested pools](../docs/proxy.md#pools) with four workers each and TLS on both sides, and strikes each of three nodes in turn. These are the longest
waits of any payment in each of three runs, on one 32-core AMD EPYC machine, from a release build without link-time optimization.

| Fault | Longest wait, ms |
| --- | --- |
| None | 24; 32; 32 |
| `kill -9` | 27; 31; 36 |
| Freeze | 259; 279; 268 |
| Rolling restart | 24; 30; 31 |
| `kill -9` of storage and all nodes | 760; 770; 774 |

## What the proxy costs

These are three runs of each row of `scripts/proxy-cost DIR`, with 9,000 connections and without link-time optimization. One 32-core AMD EPYC virtual machine
ran the clients, the proxy, three nodes and storage. Each rate is the mean of two spells of 6 s.

| | Without `baton proxy` | With it | Goal |
| --- | --- | --- | --- |
| `apart`: thousands of transactions a second, uniform keys | 44.8; 46.1; 45.3 | 38.8; 38.4; 37.2 | At most a tenth less: **missed** |
| The same, hot keys | 35.6; 41.5; 38.6 | 32.2; 36.0; 34.4 | The same: **missed** in two runs |
| `time`: processor time for a payment while ending TLS, µs | HAProxy: 79; 90; 88 | 72; 70; 71 | No more: met |

## The speed of a block server

One server on one core of an AMD EPYC virtual machine, at commit `e1f46901`, with 1 GiB of blocks, a cache of 16 MiB and encrypted loopback. These are the ranges of four runs of
`cargo run --release -p baton-storage --example measure blocks 4 6`, built without link-time optimization.

| Random blocks | Thousands a second | Processor time for each |
| --- | --- | --- |
| Reads, 128 at once | 54 to 73 | 14 to 18 µs |
| Writes | 30 to 41 | 22 to 29 µs |
| Five reads to eight writes | 47 to 54 | 18 to 21 µs |
| The same, while half of its slices are copied away | 42 to 47 (78 to 94%) | 22 to 24 µs |

While a dead server of three was rebuilt, clients that ran flat out kept 91, 88 and 91% of their rate. That is `scripts/rebuild-under-load 3 700000 44`, with three copies of about 1 GB
of generated data, on one 32-core AMD EPYC virtual machine, at commit `129f4fcc` without link-time optimization.
