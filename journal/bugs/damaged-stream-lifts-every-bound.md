# A damaged part of the stream lifted every bound, and its repair lost sound slots

**Found by:** tests of the change feed under faults of storage.

**Cases:** `stores/damaged-stream-lifts-every-bound`, `stores/check-hides-the-slots-it-loses`

**How it showed:** With a flipped bit in an old chunk, a slot was 20 MB behind a bound of 1 MB and not lost. `baton check` then lost a newer
slot that needed no damaged chunk, and reported that no rows were lost.

**Cause:** Slots were judged in the transaction that frees chunks, which failed each second. The repair gave up the whole stream.

**Fix:** The slots' fates commit first. The repair copies the chunks from the end back to the damage, and loses only the slots that are
before it. On a full disk it copies none, and may use the last room. `baton check` still doesn't name the slots that it does lose. The
node's log and `pg_replication_slots` do.

**Test:** `a_lost_chunk_lifts_no_bound` and `a_check_loses_only_the_slots_that_need_a_lost_chunk` in
`crates/sim/tests/stories/feed_damage.rs`.

**Cost:** No round is made while the repair copies.
