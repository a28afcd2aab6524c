# A bad sector that was slow to fail still stopped a growth

**Found by:** tests of the repairs to storage, before their release.

**Cases:** `slow-bad-sector-stops-growth`

**How it showed:** If the disk took over a second to report the error, as one that retries does, the new mirrors were still `rebuilding` after 100 s.

**Cause:** A mirror that had not answered within a second counted as absent, and so as one that might have the block.

**Fix:** One that is connected gets a minute (`lost_pages.rs`).

**Test:** storage `growth::a_server_whose_disk_is_slow_to_fail_a_read_grows`, seen to fail with the patience of one second. A
[later fix](slow-bad-sectors-stall-the-grown-set.md) answers a repeated request at once, and so covers most of this too.

**Cost:** Beside such a block, a mirror whose disk hangs holds up the copying for a minute at a time.
