# `baton check` missed a lost inner or overflow block of passing state

**Found by:** testing.

**Cases:** `levels/damaged-inner-notification-block-stays`, `levels/damaged-long-receipt-ends-backups`

**How it showed:** One flipped bit in a middle block of the notifications, or in a long reply among the receipts, was never repaired. Backups failed for good.

**Cause:** `Forest::has_any` took the last block that it had asked for as the one that failed, but a descent also reads by itself. It did not walk the side tree at all.

**Fix:** After a failed descent it goes the same way again by its own reads, and it walks both trees.

**Test:** `a_lost_block_in_the_middle_of_a_tall_tree_of_notifications_is_built_anew`, with a planted bug, and `lost_receipts_are_given_up_…` with a long reply.

**Cost:** None.
