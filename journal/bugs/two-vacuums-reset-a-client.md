# Two `VACUUM FULL`s at once can reset a client while there is a slot

**Found by:** a tester of the fixes to sessions and the feed.

**Cases:** `clients/two-vacuums-reset-a-client`

**How it showed:** Two sessions each repeated `VACUUM FULL` of an empty, unpublished table of their own, while consumers read their slots. With no fault, one in 90 to 300 had its connection reset, and its wipe may not have been done. The log had no warning. One session alone was never reset. It is new since 0.9.0.

**Cause:** Likely, from reading. `purge_feed`, which came with the fix that erases rows from the feed, reads the feed's tree without `afresh`. Beside another purge it gets `40001` after the rewrite has committed. That can't be reported as an error, so the client is reset.

**Fix:** Open, and not yet tried. That reading should begin again when it meets such an error.

**Test:** None in CI. Its script in `tests/cases` is run by hand, since it must hit a race.
