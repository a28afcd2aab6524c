# A bad sector that was slow to fail still stopped a growth

**Found by:** the tester of the repairs to storage, before their release.

**Cases:** `slow-bad-sector-stops-growth`

**How it showed:** If the disk took over a second to report the error, as one that retries does, the new mirrors were still `rebuilding` after 100 s.

**Cause:** A mirror that had not answered within a second counted as absent, and so as one that might have the block.

**Fix:** One that is connected gets a minute (`lost_pages.rs`).

**Test:** Only the case. The simulator's disks can't make one read slow and leave the rest, and a story with a wholly slow disk ended the same with the fix as without.

**Cost:** Beside such a block, a mirror whose disk hangs holds up the copying for a minute at a time.
