# A mirror that moved with an older snapshot exits if it is restarted too soon

**Open.** No fix was tried, for lack of time.

**Found by:** the tester of storage.

**Cases:** `t-storage/moved-snapshot-exits-after-a-restart`

**How it shows:** A mirror moves with an older snapshot, and is restarted while it waits for another mirror. It exits as replaced, by a server that is
gone. An empty folder is the way on, and nothing is lost.

**Cause:** Only the first run at the new address knows that the folder has moved. The control record should say so until the seat is claimed.

**Test:** `a_mirror_that_moves_with_an_older_snapshot_can_be_restarted_before_it_is_rebuilt` is expected to fail.
