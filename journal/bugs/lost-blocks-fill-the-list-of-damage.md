# 4,096 lost blocks kept a mirror from repairing any other

**Found by:** the list of older faults.

**Cases:** None.

**How it showed:** A block that both other mirrors had stayed damaged, though the scrub kept finding it.

**Cause:** The list of damage is bounded, and only a write took a block off it.

**Fix:** When the list is full, each repair forgets about half of the blocks that it has tried in vain.

**Test:** `thousands_of_lost_blocks_keep_no_other_from_being_repaired`, with a planted bug.

**Cost:** With that many lost blocks, each is logged again whenever it is found again.
