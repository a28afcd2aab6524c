# A move turned a lost extent into blocks that were never written

**Found by.** Tests of power losses and disk faults.

**Cases.** `power/move-turns-damage-into-blanks`

**How it showed.** A server lost `extents` and one extent's blocks, and was drained. Backups then succeeded without whole tables.

**Cause.** `list_slices` and `extents_outside` walked the places, so the newcomer never heard of an extent that had none.

**Fix.** Both walk the table of versions, so those blocks move as damaged.

**Test.** storage `slices::places::an_extent_that_is_found_nowhere_moves_as_damaged`.

**Cost.** None.
