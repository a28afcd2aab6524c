# A backup that storage refused could not be run again

**Found by:** tests of the fix for [two backups in one place](two-backups-take-one-place.md), before its release.

**Cases:** `repairs/failed-backup-keeps-its-place`

**How it showed:** A backup was told to wait for one of eight others to end. Its next run, into the same place, was told that this was not empty.

**Cause:** It wrote its claim while it was still asking storage to hold the logs.

**Fix:** It claims the place once storage has agreed. A backup that fails after that needs a new or emptied place, even if its claim is all that it wrote.

**Test:** `a_backup_that_storage_refuses_leaves_its_place_free` in `crates/backup/tests/backup/writers.rs`.

**Cost:** None.
