# Half of a transaction committed after its `BEGIN` had failed

**Found by.** Testing.

**Cases.** `clients/begin-fails-and-the-rest-commits`

**How it showed.** A block was sent over two `Sync`s without waiting. A freeze gave its `BEGIN` a `40001`, and the statements
behind the first `Sync` committed alone.

**Cause.** Fetching the pipeline's blocks opened the transaction, and the eviction failed it before `BEGIN` had set the status.
Replies that were taken back after a timeout could also take a `BEGIN` with them.

**Fix.** A session ends with its node's life (`sql/src/session/parting.rs`). A block whose `BEGIN` is taken back stays, as a
failed one.

**Test.** sql `lives::a_block_that_is_sent_over_two_syncs_commits_whole_or_not_at_all` and
`a_block_whose_begin_is_taken_back_has_failed`.

**Cost.** See [a pool's reset pays twice](reset-after-a-fault-pays-twice.md).
