# Passing read errors at a block server's start had its blocks overwritten

**Found by:** testing.

**Cases:** `levels/passing-read-errors-erase-a-block-server`

**How it showed:** A server with the only copy started while reads of `extents` and of its block file failed. Later inserts overwrote up to 3,044 of a table's 3,112 blocks. No release has this bug.

**Cause:** Since 3bcd2e17, an unreadable page of `extents` counts as damaged, and the list is rebuilt from the blocks. A place that could not be read had no owner then, and became vacant.

**Fix:** The server exits with the read's error, and changes nothing, if a place can't be read and some extent is not found whole.

**Test:** `a_place_that_could_not_be_read_at_the_start_is_not_given_out`, with a planted bug.

**Cost:** If such errors never pass, the server starts only once those sectors are overwritten.
