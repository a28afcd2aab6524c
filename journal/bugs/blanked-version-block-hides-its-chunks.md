# Old row versions in a mended block escaped `VACUUM FULL`

**Found by:** reading [the repair for unused damage](unused-damage-stops-backups.md), and then reproduced in the simulator.

**Cases:** None.

**How it showed:** The block that a node was filling with old versions left its cache, and was lost. Updates that needed it got `XX001` until `baton check` made it blank.
After that, new snapshots got `40001` for the versions that went into it, and `VACUUM FULL` left those on disk, and so in backups.

**Cause:** The node went on appending at its old offset, to a block that had no header.

**Fix:** It starts the block again if the header is not its own, and makes a lost one blank by itself.

**Test:** stories `mending::versions_that_follow_the_loss_of_their_block_can_be_read_and_are_erased`, seen to fail without the fix.

**Cost:** None.
