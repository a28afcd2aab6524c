# A restore needs room for the original's free blocks

**Found by:** a rerun of the cases of fixed bugs.

**Cases:** `growth/history-never-freed`

**How it showed:** A database had grown to 607 MiB, and its only table was dropped. Its restored backup took 603 MiB, and 9 MiB under 0.7.0.

**Cause:** [The fix for free blocks without room](restored-free-blocks-have-no-room.md) has the restore reserve all of them, since nodes ask storage for room only above the high-water mark.

**Fix:** Open. A node should ask for room when it takes blocks from a trunk, and the restore should reserve only those that the reserves list. Storage must then grant such a request on a full disk if the blocks have their room already, so that freed blocks stay a way out.

**Test:** The case, which is expected to fail.

**Cost:** None yet.
