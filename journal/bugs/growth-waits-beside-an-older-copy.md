# A growth waited for ever for a bad block that it had once copied

**Found by:** reading [the repair for bad sectors](bad-sector-stops-growth.md), and then reproduced in the simulator.

**Cases:** None.

**How it showed:** A block was copied to a new mirror, written again, and then became damaged or unreadable on the lone server. The new mirrors never took their seats.

**Cause:** A mirror stored a lost page only for a block that it had never had.

**Fix:** One that has never had a seat also stores it over an older version. It has confirmed nothing, so that version is only a copy which no read may be given.
A mirror that has had a seat still waits, since its older version may be the last that was confirmed.

**Test:** storage `growth::a_growth_goes_on_without_a_block_that_it_had_copied_in_an_older_version`, seen to fail without the fix.

**Cost:** None.
