# Where the pause goes

These runs shared a 32-core virtual machine with heavy other work (load average 35 to 60), and kept
their data in `/dev/shm`. They show the shape of a pause. They are not the published figures.

```sh
baton bench failover --nodes 3 --node-threads 2 --accounts 1000000 --rate 5000 --connections 1000 \
    --repeat 16 --down 2 --dir /dev/shm/failover
```

In the three kills of that run that began in a quiet moment (no wait over 20 ms before the fault),
survivors waited 50 to 72 ms. The new view came 6 to 11 ms after the kill, the remaster ended at 9 to
24 ms, and the scan of the dead log at 37 to 55 ms. The rest was the backlog draining. Over all sixteen,
the worst wait was 1.5 s, after a wait of 0.3 s had been seen without any fault.

## Pass one is the largest part

A node's log at that rate is about 22 MB. It has about twelve changes in each append, of
about 80 bytes each, and no one kind stands out: changes over 500 bytes are 3% of it. So the work
per byte was cut, measured on one thread over a made-up log of 48 MB and 100,000 blocks (best of 15):

| | Sorting | Indexing |
| --- | --- | --- |
| A buffer for each bucket in each message, and one for each block in the index | 64 ms | 87 ms |
| One buffer for each message. A block's history shares its bucket's bytes | 46 ms | 46 ms |
| Changes copied as they are, and not encoded again | 32 ms | 44 ms |

Reading now also starts on a second worker while the first adopts the view.

The scan still grows with the dead log, which is capped at 64 MiB, and shrinks with the number of
survivors. With few nodes at a high rate it alone can pass 100 ms. A buddy that indexes each log as it
grows would remove that, at a cost on every commit. It has not been built or measured.

## Tried, and dropped

Background replay competes with the backlog, so every other kill in the run above put it off for
400 ms. Survivors waited no less: in the quiet cases 72 ms with the delay, and 50 and 70 ms without.
