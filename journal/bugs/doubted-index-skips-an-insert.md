# Open: an index that was set aside skips an insert

**Found by.** The tester of the last fixes to upgrades and growth.

**Cases.** `doubted-index-skips-an-insert`

**How it showed.** `INSERT ... ON CONFLICT DO NOTHING` inserted nothing, though its row conflicted with none.

**Cause.** By reading, `Rows::try_insert` reports a conflict with a stale entry of a `Doubted` index before it calls `require_trusted`.

**Fix.** Not attempted yet. That call should come first. An interrupted `DROP INDEX CONCURRENTLY`, which leaves such an index `Building`, was not tried.

**Test.** cli `upgrade::an_index_that_was_set_aside_skips_no_row_that_conflicts_with_none` is expected to fail.
