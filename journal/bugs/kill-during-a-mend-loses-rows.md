# Rows were lost in a block that had just been mended

**Found by:** tests of [the repair for unused damage](unused-damage-stops-backups.md), before its release. The older
[repair for dropped tables](dropped-damage-stops-backups.md) had the same mistake, and is in 0.3.0 and 0.4.0.

**Cases:** `kill-during-a-mend-loses-rows`, `kill-during-a-drop-loses-rows`

**How it showed:** `baton check` overwrote a damaged free block beside inserts, and its node was killed. A table that had been sound then gave `XX001`, in 4 runs of 4.

**Cause:** The block was put on a free list before it was stored again. An insert took it, and after the kill its replay had no base.

**Fix:** A block that was lost is marked as retired, and never used again. Listing it once it is stored would leave it on no list after a crash in between.

**Test:** stories `mending::no_rows_are_put_in_a_block_that_was_lost`.

**Cost:** One block of room for each that is lost, and a new kind of block, which earlier releases don't know.
