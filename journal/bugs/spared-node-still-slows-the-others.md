# A slow node with direct clients was spared seconds late

**Found by:** the test of [laggards](../laggards.md), once other commits had moved its timing.

**Cases:** None.

**How it showed:** Two of eight nodes send their packets 30 ms late, and keep their direct clients. Five seconds later they mastered nothing and forwarded all their payments. Yet with seed 2, the others' payments took 72 ms where they had taken 29.

**Cause:** They had been spared only after 3.5 and 4 s. It then takes about 2 s for their own transactions to end, and for their leaves to be fetched back. Four things delayed the verdict:

- Sessions that had begun together all told the placement of the same one exchange in 13. At a steady pace, that left gaps in which nobody asked for advice.
- The planner stopped in the midst of its evidence, and the next began from nothing. The laggards had slowed the load until it looked too light.
- It counted reports, and each round of those waited for the laggards, for up to 450 ms.
- A slowed node's transactions end in bursts, so in single reports it seemed to be merely busy.

**Fix:** Each session begins at another point of that cycle. The planner goes on while any node lags under load, counts a late report for up to three periods, and smooths each node's rate. [The figures](../laggards.md#who-is-slow) are with the design.

**Test:** `laggards::they_run_nothing_until_they_have_recovered`, which again holds every seed to its limit, and two tests of the policy.
