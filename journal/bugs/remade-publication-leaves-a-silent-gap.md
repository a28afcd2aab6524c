# A publication that was dropped and made again left a silent gap

**Found by:** tests of the change feed, before its first release.

**Cases:** none.

**How it showed:** A consumer that was away meanwhile got the changes from before the drop and after the new publication, none from between, and no error.

**Cause:** Nothing is recorded for a publication that doesn't exist, and a sender checked only that it exists now.

**Fix:** The stream records each drop and each creation. A sender fails with `42704` at a transaction that leaves one of its publications dropped.

**Test:** `feed_definitions::a_stream_does_not_pass_a_time_without_its_publication`.

**Cost:** It fails even if nothing changed in between, where PostgreSQL 15 goes on.
