# A restore needed room for the original's free blocks

**Found by:** a rerun of the cases of fixed bugs.

**Cases:** `growth/history-never-freed`

**How it showed:** A database had grown to 607 MiB, and its only table was dropped. Its restored backup took 603 MiB, and 9 MiB under 0.7.0.

**Cause:** [The fix for free blocks without room](restored-free-blocks-have-no-room.md) has the restore reserve all of them, since nodes ask storage for room only above the high-water mark.

**Fix:** The restore gives no room to the blocks that trunks list, and notes the first trunk in the pool block. When a node comes to that trunk, it reserves room for its blocks, and moves the note to the next. Trunks that are made later go in front, so freed blocks stay a way out of a full disk.

The first plan was to ask for room at every draw from a trunk. That costs each database a request for blocks that have their room, and storage would have had to tell holes from reserved room on a full disk. A mark in each trunk would have meant changing pages on the word of their first byte.

**Test:** `the_blocks_of_a_dropped_tree_get_their_room_only_as_a_restored_database_uses_them` catches the planted `roomless-blocks-are-used`.

**Cost:** A restore keeps up to a bit for each block that it leaves out. A machine that restores only its own slices sees only their trunks, so it still gives room to the blocks that others list. The system area's free blocks all get room. Nodes of 0.8.0 ignore the note, and use the blocks without asking, as 0.7.0 did.
