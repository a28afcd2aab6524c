# Open: a spared node with direct clients still slows the others at times

**Found by:** the test of [laggards](../laggards.md), once other commits had moved its timing.

**Cases:** None.

**How it shows:** Two of eight nodes send their packets 30 ms late, and keep their direct clients. They master nothing and forward all their payments. Yet with seed 2, the others' payments took 72 ms where they had taken 29. Over the next seconds, the mean of a half second went between 29 and 73 ms. Before the sparing it was 120 to 300.

**Cause:** Not traced. The slow nodes made no additions, and were asked almost nothing.

**Fix:** Open.

**Test:** `laggards::they_never_double_the_others_time`, which is expected to fail, with its limit, seeds and workload unchanged. The test beside it still requires the sparing of every seed, and that limit of the median seed.
