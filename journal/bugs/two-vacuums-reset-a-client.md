# Two `VACUUM FULL`s at once can reset a client while there is a slot

**Found by:** a tester of the fixes to sessions and the feed.

**Cases:** `clients/two-vacuums-reset-a-client`

**How it showed:** Two sessions each repeated `VACUUM FULL` of an empty, unpublished table of their own, while consumers read their slots. With no fault, one in 90 to 300 had its connection reset, and its wipe may not have been done. The log had no warning. One session alone was never reset. It is new since 0.9.0.

**Cause:** `purge_feed`, which came with the fix that erases rows from the feed, read the feed's tree without `afresh`. Another purge prunes that tree past every snapshot, so it got `40001` after the rewrite had committed. That can't be reported as an error, so the client was reset.

**Fix:** All of `purge_feed` begins again when it meets that error. Each of its steps can be repeated.

**Test:** `feed_erasing::purges_that_run_at_once_all_end_with_their_tags`.

**Cost:** None.
