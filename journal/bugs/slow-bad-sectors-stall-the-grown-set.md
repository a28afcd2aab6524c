# New mirrors filled a failing disk's queue, and clients waited behind them

**Found by:** tests of disks.

**Cases:** `t-disks/slow-bad-sectors-stall-the-grown-set`

**How it showed:** A lone server had 32 blocks that each took 2 s to fail, and grew to three. With one new mirror down, updates of a sound table waited over 5 s.

**Cause:** Each new mirror asked for all of those blocks every few seconds, and gave up after one. The reads went on, and came faster than the server's 32 threads could fail them.

**Fix:** A mirror that asks for a block which was slow to fail is told the last error. One task tries those blocks in turn, for a quarter of the time (`slow_sectors.rs`).

**Test:** storage `growth::new_mirrors_do_not_fill_a_disks_queue_with_reads_that_are_slow_to_fail`. Without the fix it had 45 such reads under way on average.

**Cost:** A sector that recovers is noticed later: in up to four times as long as it takes to fail all the others once.
