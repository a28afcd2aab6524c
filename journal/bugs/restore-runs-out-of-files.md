# A restore ran out of open files

**Found by:** testing.

**Cases:** `operator/restore-runs-out-of-files`

**How it showed:** After about 2,000 lives, `baton restore` failed under `ulimit -n 1024`.

**Cause:** Each life's outcome blocks have a file of their own, and a batch held all of its files open at once.

**Fix:** A batch is written and synced one file at a time.

**Test:** `a_restore_keeps_few_files_open_though_each_block_has_its_own`.

**Cost:** None.
