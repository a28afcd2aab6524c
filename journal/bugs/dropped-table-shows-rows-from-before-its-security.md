# A stream showed a dropped table's rows from before its row security

**Found by:** the tester of the fixes to storage and the feed.

**Cases:** None. It was noted with `retired-partition-shows-secured-rows`.

**How it showed:** A table is written, then secured, and dropped before the stream is read. A role without `BYPASSRLS` is sent the rows. If one transaction wrote and secured it, no query of that role could ever have seen them.

**Cause:** The writer rightly recorded that the table had no row security, and the sender finds no definition to look at.

**Fix:** Dropping a table that has row security, or whose parent has, leaves a key with its OID in the catalog, if the database has a slot. The sender looks there for a table that is gone. 0.9.0 passes over the key, so it needs no level. To refuse every dropped table would stop streams that have nothing to hide.

**Test:** sql `feed_policies::a_row_that_was_committed_with_its_tables_row_security_is_refused_after_a_drop`.

**Cost:** Each such key stays, with about 20 bytes, until its database is dropped.
