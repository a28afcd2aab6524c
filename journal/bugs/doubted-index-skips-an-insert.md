# An index that was set aside skipped an insert

**Found by.** Tests of the last fixes to upgrades and growth.

**Cases.** `doubted-index-skips-an-insert`

**How it showed.** `INSERT ... ON CONFLICT DO NOTHING` inserted nothing, though its row conflicted with none.

**Cause.** `Rows::try_insert` reported a conflict with a stale entry of a `Doubted` index before it called `require_trusted`.

**Fix.** That call comes first. Plain inserts and an interrupted `DROP INDEX CONCURRENTLY` [came later](old-set-aside-index-takes-a-duplicate.md).

**Test.** cli `upgrade::an_index_that_was_set_aside_skips_no_row_that_conflicts_with_none`.

**Cost.** An upsert that meets a true conflict in such an index gets `55000` too.
