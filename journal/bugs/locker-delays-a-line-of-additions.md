# Open: a brief lock can delay a row's additions for over 2 s

**Found by:** `additions::lines::a_line_of_additions_moves_as_fast_as_they_come`, which failed with 2.05 s once [sessions were staggered](spared-node-still-slows-the-others.md). It passes again only because other commits have moved its timing.

**Cases:** None.

**How it shows:** On eight simulated nodes with links of 4 to 12 ms, 800 clients add to one row, which is locked for 100 ms now and then. The test allows a wait of 2 s. In eight seeds, the longest was 1.58 to 2.07 s without the staggering, of which one was over the limit. With it, that was 1.54 to 2.23 s, and three were over. Eight seeds can't tell those apart.

**Cause:** Not traced. Most of such a wait [is the locker's own](../convoys.md), while the leaf goes once round the nodes. Each run that was over the limit also had one errand declined.

**Fix:** Open.

**Test:** `additions::lines::it_does_so_with_any_seed`, which has the same limit and is expected to fail.
