# The feed caught up slowly on a hot row that got both additions and updates

**Found by:** the simulator's `published` workload with the fresh seed 9502455, at fe6e0b84.

**Cases:** None.

**How it showed:** `pg_current_wal_lsn()` waited 21 s until its client gave up, and the consumers were not done 30 s after the load had ended. That run had 1,300 commits, blocks of 512 bytes, a cache of 128 blocks and rounds of 8 KiB. The writers went on, and so did the rounds.

**Cause:** A round read a row as it was before each run of additions, and every other update of the row ended a run. No chunk above a slip got a [shortcut](../growing-costs.md), since its node can't know the slips that others have spilled. So each such read went through all of the row's later history, and the time to catch up grew with the square of the backlog. That run searched over 24,000 chunks after its load. Any old snapshot read such a row as slowly.

**Fix:** Shortcuts pass slips. A node notes whose additions were pending at its last spill of a row. If another has spilled since, any slip there is of one of those, whose commit times the node looks up, or of a later one, which no reader of the shortcut sees. If it doesn't know a time, it starts afresh. And the feed no longer reads such a row twice: [an update's mark has the new row](../a-feed-that-keeps-up.md), if that is short.

**Test:** `growth::an_old_snapshot_reads_few_chunks_of_a_row_that_also_takes_additions`, `growth::a_shortcut_passes_no_addition_that_its_reader_sees` and `feed_lag::a_hot_row_is_read_once_through_updates_and_rounds_and_calls_for_the_position`.

**Cost:** A published update notes up to 256 bytes more. No format changes: 0.9.0 reads these shortcuts, and passes over those bytes.
