# The baseline

Later versions are measured against **`1acd967`**. It is the first commit on which all of these were checked together:

- One command starts three nodes that psql can use, and one more passes the tests.
- pgbench at scale 100 runs its built-in scripts on three nodes at once, in all three modes, and the sums agree. That
  holds with 64 MiB caches too, with every node under 300 MiB.
- An outside checker of the promises passes with no fault, a kill, a pause and a cold start.
- Ferrowing at full size, with 1,000 connections and 5,000 transactions a second, runs through `kill -9` on 3 and on 16
  nodes, with correct books and no wait over 5 s.

| | Figure | Measured |
| --- | --- | --- |
| Survivors' wait after a kill, 16 nodes, 5,000 a second | 33 ms as the median of ten, 63 ms at worst | At the baseline |
| Ferrowing flat out, 3 nodes, 512 connections | 65,500 a second (64,800 to 72,800), p99 33 ms | At `070f752`. The changes since are three fixes and a read-ahead for dropped trees. |

Both are from a 32-core virtual machine. The first is from `baton bench failover --nodes 16 --cache 1GiB --connections 1000 --rate 5000
--down 1 --warmup 5`, and [Performance](measured-throughput.md) has the command for the second.

**The machine matters.** Sixteen nodes, storage and the clients barely fit on 8 cores at 5,000 a second. Of ten such runs at
earlier commits, on machines of differing speed, five kept survivors waiting for over 5 s, and up to 28 s. The worst had waits of 9 s before any
fault. So overload starves the clients of hot rows, where it should only slow everyone.
