# A mirror that moved with an older snapshot exited if it was restarted too soon

**Found by:** tests of storage.

**Cases:** `moved-snapshot-exits-after-a-restart`

**How it showed:** A mirror moved with an older snapshot, and was restarted while it waited for another mirror. It exited as replaced, by a server that was
gone. Nothing was lost.

**Cause:** Only the first run at the new address knew that the folder had moved.

**Fix:** The control record keeps the new address until the seat has been claimed from there. That also covers a whole set that moves with one older folder.

**Test:** `a_mirror_that_moves_with_an_older_snapshot_can_be_restarted_before_it_is_rebuilt`, which also checks that the mirror can be replaced afterwards.

**Cost:** One more field at the end of the control record. The format is still 4: release 0.3.0 ignores the field, and its records read as having none.
