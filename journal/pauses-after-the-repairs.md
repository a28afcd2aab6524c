# Two deaths, and a long dead log, at 16 nodes

Measured once each, just after 50df556 and with the fix of its [needless deadlock](bugs/false-deadlock-beside-a-key-sharer.md). All processes
shared eight cores. Each node had one thread and a 256 MiB cache, and 9,000 connections offered 4,000 transactions a second over a million accounts.
The books were correct after both.

| Fault | Survivor's longest wait | Orphan's | The scan ended after |
| --- | --- | --- | --- |
| Four double kills, with 32 million locks | 340 ms | 350 ms | 128 ms |
| One kill with a log of 160 MiB | 260 ms | 336 ms | 260 ms |

```sh
baton bench failover --nodes 16 --cache 256MiB --node-threads 1 --accounts 1000000 -c 9000 --rate 4000 \
    --faults double-kill --repeat 4 --warmup 12 --down 2 --after-join 'SELECT baton_hold_spare_locks(2000000)'
```

The second ran under `baton bench watch`, with no spare locks. Its victim had a cache of 2 GiB, and four sessions that had been rewriting
400,000 rows of 1,800 bytes for 12 s. Its log was at the length at which writers slow down, and not at the bound of 256 MiB. No survivor read those rows.
