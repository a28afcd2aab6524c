# A restored database's free blocks have no room

**Found by:** the review of older faults, in `journal/growing-costs.md`.

**Cases:** None.

**How it showed:** It was only read. Once a restored database's disk had filled, nodes went on taking its free blocks. Storing those would use up the ballast, and then all writers would get `53100`.

**Cause:** A restore leaves out blocks of zeros, so free blocks were holes in the files. Nodes reserve room only above the high-water mark.

**Fix:** A restore reserves room for every block that it leaves out, up to the last one in the backup, on a block server only in its own slices. A database that an earlier release restored gets its room from a new backup and restore, as far as its last written block.

**Test:** `a_restore_gives_free_blocks_their_room`, which fails with a planted bug that leaves the holes.

**Cost:** A restored database took as much disk as the original's blocks did, even if most are free. That was [fixed in its turn](restore-needs-room-for-free-blocks.md).
