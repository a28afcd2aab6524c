# Open: the feed catches up slowly on a hot row that gets both additions and updates

**Found by:** the simulator's `published` workload with the fresh seed 9502455, at fe6e0b84.

**Cases:** None.

**How it shows:** `pg_current_wal_lsn()` waited 21 s until its client gave up, and the consumers were not done 30 s after the load had ended. That run had 1,300 commits, blocks of 512 bytes, a cache of 128 blocks and rounds of 8 KiB. The writers went on, and so did the rounds.

**Cause:** A round reads a row as it was before each run of additions, and every other update of the row ends a run. No chunk above a slip gets a [shortcut](../growing-costs.md), so each such read goes through all of the row's later history. The time to catch up thus grows with the square of the backlog. That run searched over 24,000 chunks after its load, and took no shortcut. Any old snapshot reads such a row as slowly.

**Fix:** Open. A round could read all of one row's starts in a single walk, or shortcuts could pass slips.

**Test:** `growth::an_old_snapshot_reads_few_chunks_of_a_row_that_also_takes_additions`, which is expected to fail.
