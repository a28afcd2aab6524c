# A damaged block kept a dead log for ever

**Found by:** testing.

**Cases:** `storage/damaged-block-pins-the-journal`

**How it showed:** One flipped bit on a lone server, in a block that a dead log changed, made the journal grow until the disk was full.

**Cause:** The log could be retired only once that block's changes were stored, and they had no base.

**Fix:** When a block's replay has failed for 10 s and every server has said that it has no sound copy, recovery stores a *lost page* at the log's last version.
Storage reads that as damaged, so the block is never served without its changes, and the log retires. A failed read never counts as damage.

**Test:** `a_block_that_stays_damaged_pins_no_log_and_is_never_served`. The planted bug `recovery-waits-for-a-lost-block` is the old behaviour.
`a_block_that_is_damaged_on_all_mirrors_is_given_up_only_once_all_have_said_so` failed while the fix covered only a lone server.

**Cost:** After those 10 s, the log's changes to that block are gone too, so putting the block back by hand no longer helps. While a mirror is absent,
nothing is given up, since it may have the block.
