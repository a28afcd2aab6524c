# What the repairs after 0.7.0 cost

Release 0.7.0 (`59c682ee`) and `3be12c83` ran in turn, three times each, on a 32-core AMD EPYC machine that ran nothing else. Both were built without link-time optimization. Each run had a new cluster from `baton up --cache 4GiB --threads 6`, and then these one after another on all three nodes:

```sh
baton bench --url "$URL" --accounts 500000 --duration 6 --discard 2 OPTIONS
```

| Options | 0.7.0, transactions a second | Repaired | Ratio of the medians |
| --- | --- | --- | --- |
| `-c 512` | 41,032; 51,320; 52,306 | 50,330; 52,301; 55,363 | 1.02 |
| `-c 512 --payment function` | 35,351; 44,896; 45,841 | 43,491; 45,068; 46,201 | 1.00 |
| `-c 512 --stepwise` | 19,058; 22,573; 22,842 | 21,384; 21,440; 22,011 | 0.95 |
| `-c 32 --payment locking` | 10,824; 11,412; 11,396 | 10,960; 11,165; 12,129 | 0.98 |
| `-c 512 --stepwise --skew 0` | 47,675; 52,088; 54,558 | 52,538; 52,045; 51,992 | 1.00 |

The books were right after every run. The machine was short of cores during 0.7.0's first. Without that run, statement-by-statement payments on hot accounts are 2 to 6% slower, and every other pair of ranges overlaps.

Loopback hides most of the one known cost. Each reply in a block now waits for storage, as guarantee 3 requires. In the simulator, a turn of two updates at a hot row therefore takes 3.2 round trips to storage, where it took under 0.9. With `FOR UPDATE` first it takes 4.2, where it took under 2.9. That has not been measured between machines.

## With the later repairs

The same method compared 0.7.0 with `6363e746`, where [a commit first hears from half of the nodes](../docs/guarantees.md#6-an-evicted-node-never-writes-again-and-a-minority-refuses-writes).

| Options | 0.7.0, transactions a second | Repaired | Ratio of the medians |
| --- | --- | --- | --- |
| `-c 512` | 46,837; 51,831; 52,739 | 34,299; 46,409; 44,334 | 0.86 |
| `-c 512 --payment function` | 41,785; 46,596; 45,478 | 39,372; 38,772; 39,910 | 0.87 |
| `-c 512 --stepwise` | 20,807; 22,450; 23,404 | 15,212; 18,661; 19,060 | 0.83 |
| `-c 32 --payment locking` | 10,930; 11,222; 11,949 | 8,290; 9,978; 10,961 | 0.89 |
| `-c 3` | 2,799; 3,263; 2,981 | 2,581; 3,049; 3,014 | 1.01 |

So a busy cluster is 11 to 17% slower. These runs don't tell which repair costs that.

Each run ended with three kills:

```sh
baton bench failover --accounts 100000 --cache 2GiB --node-threads 6 -c 256 --rate 10000 --repeat 3 --warmup 2 --down 1
```

| Wait in ms: each run's median (worst) | 0.7.0 | Repaired |
| --- | --- | --- |
| Survivors | 23 (28); 23 (30); 23 (26) | 25 (33); 33 (36); 26 (28) |
| Bystanders | 8.2 (9.6); 7.1 (7.4); 5.5 (8.2) | 8.0 (10); 7.1 (7.6); 7.0 (7.8) |

The books were right after every run, and no healthy node was evicted.
