# Open: a stream shows a dropped table's rows from before its row security

**Found by:** the tester of the fixes to storage and the feed.

**Cases:** None. It was noted with `retired-partition-shows-secured-rows`.

**How it showed:** A table is written, then secured, and dropped before the stream is read. A role without `BYPASSRLS` is sent the rows. If one transaction wrote and secured it, no query of that role could ever have seen them.

**Cause:** The writer rightly recorded that the table had no row security, and the sender finds no definition to look at.

**Fix:** Open, and not attempted. A record of the securing would come after the rows, so the sender would have to read a transaction to its end before it sends any of it. To refuse every dropped table would stop streams that have nothing to hide.

**Test:** `a_row_that_was_committed_with_its_tables_row_security_is_refused_after_a_drop` is expected to fail.

**Cost:** None yet.
