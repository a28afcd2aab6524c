# A mirror aborted when it was stopped while copying

**Found by:** testing.

**Cases:** `operator/mirror-aborts-on-sigterm`

**How it showed:** In 9 of 90 stops it panicked with "only a life's write is dropped".

**Cause:** At the stop, the writer's task is dropped while another thread still awaits its answer. A save had the same flaw.

**Fix:** Both wait for the process to end.

**Test:** `a_mirror_that_is_stopped_while_it_copies_blocks_ends_cleanly`. It is a race, which the test tries 30 times.

**Cost:** None.
