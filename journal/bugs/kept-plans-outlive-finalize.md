# Plans kept the C library's floats after `baton finalize`

**Found by:** testing.

**Cases:** `levels/kept-plans-outlive-finalize`

**How it showed:** An index's function had a constant power. After the upgrade, one node missed 92 of 100 rows and took them twice.

**Cause:** A plan folds its constants, and nothing made it stale when the level rose.

**Fix:** A plan records how floats were computed when it was made, and holds only while that lasts.

**Test:** None since 0.9, whose nodes never take a float from the C library.

**Cost:** Each statement is planned anew at `baton finalize`, and again when its checks are done.
