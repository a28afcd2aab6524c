# A payment queues behind the waiters for its own new row

**Found by:** the tester of the core. It is in 0.7.0 too.

**Cases:** `poster-queues-for-its-own-row`

**How it showed:** A payment whose insert was posted got `40P01` when it updated that row, while two retries waited for its key.

**Cause:** Only read. `Transaction::may_hold` counts posted additions, but not posted inserts.

**Fix:** Open. It could count every posted key.

**Test:** None.

**Cost:** None yet.
