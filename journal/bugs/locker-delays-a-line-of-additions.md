# A brief lock could delay a row's additions for over 2 s

**Found by:** `additions::lines::a_line_of_additions_moves_as_fast_as_they_come`, which failed with 2.05 s once [sessions were staggered](spared-node-still-slows-the-others.md).

**Cases:** None.

**How it shows:** On eight simulated nodes with links of 4 to 12 ms, 800 clients add to one row, which is locked for 100 ms now and then. The test allows a wait of 2 s. In eight seeds, the longest was 1.58 to 2.07 s without the staggering, of which one was over the limit. With it, that was 1.54 to 2.23 s, and three were over. Eight seeds can't tell those apart.

**Cause:** Three things, of which a trace of every visit to the leaf showed the last two.

- [The row took only 250 additions at a time](additions-to-one-row-have-a-cap.md), so its line drained little faster than it filled.
- Towards its end, the line moved to the node whose additions were left, as it does for lockers. All of that node's waiters then fetched the leaf.
- So did each addition that met a lock with no line, or whose line had just ended. Each such fetch took the leaf from its home, and stopped all posts.

**Fix:** Additions don't move a line. One that finds no line waits for the holder and is posted again, and joins any line that the home then names. After four such posts it fetches the leaf and founds a line, so that lockers can't starve it. A locker puts up its sign before it reads the row's sheets.

**Cost:** Additions that wait without a line have no order among themselves, and a locker that comes in the moment after the holder's commit can pass them.

**Tests:** sessions `additions::lines::it_does_so_with_any_seed`, with its limit and its 58 seeds as they were, whose longest wait is now 1.65 s, and transactions `an_addition_that_meets_a_lock_with_no_line_leaves_the_leaf_at_its_home`.
