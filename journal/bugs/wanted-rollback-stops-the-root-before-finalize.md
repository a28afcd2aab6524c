# Before `baton finalize`, a wanted rollback stopped the root

**Found by:** the tester of the fixes to storage and the feed.

**Cases:** `wanted-rollback-stops-the-root-before-finalize`

**How it showed:** A database that 0.9.0 had made was put back to a snapshot, but for one block server. When that one returned, the root stopped and refused to start. 0.9.0 went on.

**Cause:** [An earlier fix](older-root-outvotes-its-witness.md) tells a wanted rollback by the last life that the server knows, which a folder stored only from level 4 on.

**Fix:** It is stored at every level. 0.9.0 passes over the field and drops it, and the root then stops, which is the safe side.

**Test:** `a_server_that_missed_a_wanted_rollback_only_exits` runs at levels 3 and 4.

**Cost:** None.
