# A payment queues behind the waiters for its own new row

**Found by:** tests of the core. It is in 0.7.0 too.

**Cases:** `poster-queues-for-its-own-row`

**How it showed:** A payment whose insert was posted got `40P01` when it updated that row, while two retries waited for its key.

**Cause:** A write joins a row's line without a look at the row, if its node has a hint of that line and its transaction surely doesn't hold the row. `Transaction::may_hold` counted posted additions, but not posted inserts.

**Fix:** It counts every posted key.

**Test:** transactions `posts::a_sender_does_not_queue_behind_those_who_wait_for_its_own_row`. Its first waiter must be on the sender's node, and a later one on another, or that node has no hint.

**Cost:** None.
