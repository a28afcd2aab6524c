# Counting instructions in CI

Processor time rose with every release, by a few percent spread over dozens of functions. No timed test can see that: a switch that did nothing measured up to 7% on a busy machine. A count of instructions can, if it repeats.

| Option | Result |
| --- | --- |
| Hardware counters | Many virtual machines have none. Not tried. |
| Real nodes under callgrind, with their clocks slowed 128 times | 168,000 instructions on one node and 279,000 on three, for 0.8.0 with fat LTO. One node's count moved by 3%, and by 9% in a run that took to additions. Three nodes' count included idle turns, whose number follows the machine's pace. It also needs a preloaded library and a patched program. |
| The simulator under callgrind | Chosen. A seed fixes every timer, batch and turn. |

The simulator runs Ferrowing's mix with 72 clients on 20,000 accounts, with shipped limits and blocks of 8 KiB. After 4,000 transactions it counts 6,000. Clients, storage and the scheduler share the nodes' thread,
so the nodes' polls pass through one function, and callgrind collects only within that.

| Nodes | Thousand instructions for a transaction, seeds 1 to 4 |
| --- | --- |
| 1 | 254.0, 256.4, 252.8, 255.3 |
| 3 | 541.9, 546.5, 541.3, 543.1 |

Any change to the code redraws the run as another seed would, so the gate takes the mean of two seeds, and allows 2%. It also fails when the count has fallen by 6%, or a gain could be spent again unseen.

**What it is not.** It uses the simulator's build, which CI makes anyway. That has debug assertions and marks, and no LTO, and its sockets copy bytes in user code. So the counts are 1.5 and 1.9 times those of real nodes, and only their changes mean anything.
It doesn't see the kernel, the real runtime, or misses of the processor's caches. A build without the checks would be closer, for about 50 more minutes of processor time in each run of CI.
