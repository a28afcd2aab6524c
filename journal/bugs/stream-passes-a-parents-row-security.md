# The stream passed a parent's row security

**Found by:** tests of the change feed, before its first release.

**Cases:** none.

**How it showed:** A role without `BYPASSRLS` got all rows of a partitioned table whose policies were on the parent.

**Cause:** Changes come under a partition's name, and its description had only its own row security.

**Fix:** It has its parent's too. The writer looks at the parent without waiting for it.

**Test:** `feed_definitions::a_partition_has_its_parents_row_security_and_its_writer_waits_for_no_parent`.
