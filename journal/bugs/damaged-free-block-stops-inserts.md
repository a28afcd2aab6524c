# A damaged free block stopped all inserts

**Found by:** testing.

**Cases:** `storage/damaged-free-block-stops-inserts`

**How it showed:** Every insert that needed a new block failed with "block 347 is damaged", also after a restart.

**Cause:** The allocator reads a free block before it uses it, and put one that failed back at the front of its stock.

**Fix:** It notes such a block and passes over it, as a new block, as a trunk to spill into and as a trunk to draw from. If an eighth of a reserve
fails, it reports the error and tries them all again. Formatting the block afresh would leave a replay with no base.

**Test:** `free_blocks_that_are_damaged_stop_no_insert`. The planted bug `tree-insists-on-a-damaged-free-block` is the old behaviour.

**Cost:** The block stays on its list, and `baton check` reports it. The blocks behind a damaged trunk are not reused.
