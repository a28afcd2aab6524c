# A lost block of commit times ended its node's life

**Found by:** tests of the repairs to storage.

**Cases:** `t-late2/lost-commit-time-block-ends-the-life`

**How it showed:** The block in which a node records the times of its commits left its cache, and rotted on every server. The next commit ended the life, and with it every session. No data was lost.

**Cause:** The commit pipeline took any error from pinning that block for its own failure.

**Fix:** It passes over the block and takes another, as it does when one has expired. A block that `baton check` has made blank is started again.

**Test:** stories `mending::commits_that_follow_the_loss_of_their_block_of_times_keep_their_life_and_their_times`, seen to fail without the fix. Neither it nor the case
showed harm from a blank block that is not started again.

**Cost:** A snapshot that needed one of the lost times gets `40001`.
