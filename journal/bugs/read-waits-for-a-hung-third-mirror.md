# A read of a block that was damaged on two mirrors waited for good for a hung third

**Found by:** the list of older faults.

**Cases:** None.

**How it showed:** The read never ended, though it fails at once if the third mirror is dead.

**Cause:** `Round::until_read` heard out every mirror that was connected, with no deadline.

**Fix:** It waits 4.5 s for the last one, and then reports the damage. Nothing is given up on that report alone, since that takes an answer from every mirror. A single server's hung disk still stops everything, because no other disk could confirm a write.

**Test:** `a_read_of_a_block_that_is_damaged_on_two_mirrors_does_not_wait_for_a_hung_third`, with a planted bug.

**Cost:** A statement gets `XX001` if the only sound copy takes longer than that to read.
