# A restore gave the root room for its block servers' blocks

**Found by:** tests of the fixes for full disks.

**Cases:** `repairs/restored-root-takes-room-for-every-block`

**How it showed:** A restore of all folders at once, with `--block-servers` and one copy, took twice the database's size, and failed on a disk on which 0.7.0's fitted. No release had this.

**Cause:** [Reserving room for free blocks](restored-free-blocks-have-no-room.md) took every block that a root's folder was not given for a free one.

**Fix:** A root with block servers reserves room only in the first extent, which is all that it keeps of the trees.

**Test:** `a_restore_onto_block_servers_gives_each_block_its_room_only_once`.

**Cost:** None.
