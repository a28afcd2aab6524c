# A stream showed a secured row once its partition was gone

**Found by:** the tester of the fixes to storage and the feed.

**Cases:** `retired-partition-shows-secured-rows`

**How it showed:** A partition's open writer wrote a row after the parent's `ENABLE ROW LEVEL SECURITY` had committed. The partition was then dropped or detached, or the parent lost its row security. A role without `BYPASSRLS` was sent the row.

**Cause:** A writer records whether the parent is secured at its first change, and the `ALTER TABLE` locked only the parent. [The sender's own look](stream-shows-secured-rows.md) sees only the present.

**Fix:** In a database with a slot, that `ALTER TABLE` keeps writers out of each partition. So no transaction writes one both before and after it.

**Test:** `a_row_that_was_written_under_a_secured_parent_is_refused_when_nothing_else_shows_that`, which catches the planted `feed-writers-outlast-a-securing`. The test of a running stream had secured a parent beside an open writer, which now waits. It secures it in the writer's own transaction, which the record misses just the same.

**Cost:** The statement waits for the partitions' writers, and holds new ones up until its transaction ends. A node of 0.9.0 doesn't wait.
