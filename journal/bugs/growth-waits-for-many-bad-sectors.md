# New mirrors waited for good for a disk with over 1,024 unreadable blocks

**Found by:** the list of older faults.

**Cases:** None.

**How it showed:** A failing server could not be given mirrors, which left its sound blocks without a copy too.

**Cause:** The control record lists each block that a mirror still awaits, and the list is bounded.

**Fix:** From level 2, one entry stands for all further blocks. Once the listed ones have come, the mirror reads its own blocks to list the next. It still says `catching up` until it has them all or the operator gives them up, so that nobody discards the only copy unawares.

**Test:** `a_server_that_cannot_read_thousands_of_blocks_grows_and_they_are_copied_once_it_can`, with a planted bug.

**Cost:** Such a mirror reads all of its blocks once more.
