# The ballast gave no room after a restart on a full XFS

**Found by:** testing.

**Cases:** `storage/ballast-stuck-on-xfs`

**How it showed:** `CHECKPOINT`, `UPDATE` and `DROP TABLE` got `53100`, beside a ballast of 64 MiB.

**Cause:** A full XFS refuses to reserve even what a file has, and the ballast counted only the pieces that it had reserved in this run.

**Fix:** If the disk is full at the start, it counts the pieces that the file's size covers.

**Test:** `the_ballast_gives_its_room_after_a_restart_on_a_full_xfs` failed without the fix.

**Cost:** None.
