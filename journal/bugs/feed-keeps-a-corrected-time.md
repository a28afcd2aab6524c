# The feed kept a time from a wild clock for good

**Found by:** tests of the operator's tools.

**Cases:** `keeping/feed-keeps-a-corrected-time`

**How it showed:** One commit was made with clocks ten years ahead. After they were corrected, every later commit came through the feed with
that time.

**Cause:** The head's time never fell.

**Fix:** A round forgets it if it is over an hour ahead of the cluster's, as a cold start does with the stored times.

**Test:** `the_streams_time_comes_back_with_a_corrected_clock` in `crates/sim/tests/stories/feed.rs`.

**Cost:** None known. Speed was not measured.
