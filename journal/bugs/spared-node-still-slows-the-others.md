# Open: a spared node with direct clients still slows the others at times

**Found by:** the test of [laggards](../laggards.md), once other commits had moved its timing.

**Cases:** None.

**How it shows:** Two of eight nodes send their packets 30 ms late, and keep their direct clients. They master nothing and forward all their payments. Yet with seed 2, the others' payments took 72 ms where they had taken 29. Over the next seconds, the mean of a half second went between 29 and 73 ms. Before the sparing it was 120 to 300.

**Cause:** They had been spared only after 3.5 and 4 s. It then takes about 2 s for their own transactions to end, and for their leaves to be fetched back. Four things delay the verdict:

- Sessions that have begun together all tell the placement of the same one exchange in 13. At a steady pace, that leaves gaps in which nobody asks for advice.
- The planner can stop in the midst of its evidence, and the next begins from nothing. The laggards slow the load until it looks too light.
- It counts reports, and each round of those waits for the laggards, for up to 450 ms.
- A slowed node's transactions end in bursts, so in single reports it seems to be merely busy.

**Fix:** Open. A trial that mended all four took the others' worst slowdown from 2.48 times, in 9 seeds, to 1.43 in 20. It was not measured on real machines, where a readier verdict may spare nodes that should serve.

**Test:** `laggards::they_never_double_the_others_time`, which is expected to fail. It tries up to 76 seeds, so that no change of timing hides the bug.
