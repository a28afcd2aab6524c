# A lost table of versions could not be rebuilt while a batch was only staged

**Found by:** an unmerged branch.

**Cases:** none.

**How it showed:** A server that had lost only `versions` refused to start.

**Cause:** The file can get a batch before the block files do. The rebuild read the blocks, and skipped the staged batches that the file should have
had.

**Fix:** It applies every staged batch first.

**Test:** `a_lost_table_of_versions_is_rebuilt_while_a_batch_is_not_yet_in_place` failed without the fix.

**Cost:** None.
