# What a failed sync left in the page cache passed for durable

**Found by:** testing.

**Cases:** `disks/failed-sync-is-trusted-after-a-restart`

**How it showed:** Without direct I/O, a restarted server acknowledged a commit whose sync had failed, and refused to start after the next reboot.

**Cause:** Linux keeps such pages, and marks them clean. The next start read them, and its sync wrote nothing.

**Fix:** Storage drops a file's cached pages whenever it opens it, so it reads what the disk has. That covers `staging` and the control files too.

**Test:** `what_a_failed_sync_left_in_the_page_cache_is_not_taken_for_durable` failed without the fix. The simulated disk can now keep such pages.

**Cost:** One `fadvise` for each file that is opened.
