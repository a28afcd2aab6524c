# A cold start sets a reader's time back

**Found by:** tests of the cluster's time.

**Cases:** none.

**How it showed:** Everything but the proxy restarted, with clocks 30 s behind. `now()` went on from the last commit, 8 s before a time that a session had seen, and an outbox's reader skipped an event.

**Cause:** Only a commit stored the time. A time that a reader had seen was in the mirrors' memory alone.

**Fix:** A query of `pg_stat_activity` first stores its `now()`, by an empty commit. A proxied session carries any time that is not stored, and ends if its next node can't reach that within a second.

| Option | Why not |
| --- | --- |
| Store every time that is shown | A read with `now()` would wait for a flush on a quiet node, and fail on a full disk. |
| The mirrors save a time ahead of need | An idle database would write for ever, and each restart would begin ahead of the clocks. |

**Test:** `times::a_cold_start_takes_no_time_back_that_only_a_reader_has_seen`, with the planted `rule-27-only-commits-store-their-time`.

**Cost:** On a node with no other commits, a query of `pg_stat_activity` takes a commit. It goes on without one after a second, or if the disk is full.
