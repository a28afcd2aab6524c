# Open: a dropped table can leave a block behind

**Found by:** following [a lead](leads-core.md).

**Cases:** none.

**How it shows:** A table that had often been truncated, altered or locked leaves a block of 8 KiB behind when it is dropped.

**Cause:** A table's cell in the tree of locks is never deleted, so a leaf that it had to itself stays.

**Test:** sessions `migrations::a_dropped_table_that_was_often_locked_leaves_no_block_behind` is expected to fail.
