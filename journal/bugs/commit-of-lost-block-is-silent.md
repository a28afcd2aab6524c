# `COMMIT` of a block that a fault had ended raised no error

**Found by.** Testing.

**Cases.** `sessions/commit-of-lost-block-is-silent`

**How it showed.** After a freeze, a driver swallowed the `40001` of its own `ROLLBACK TO` or `CLOSE`. `COMMIT` then got the tag
`ROLLBACK`, and the application took the payment for made.

**Cause.** The session outlived its life, and treated the lost block as one that the client's own error had failed. A block that
`baton_outcome` had aborted did the same after a failed `ROLLBACK TO`.

**Fix.** A session ends with its node's life (`sql/src/session/parting.rs`). If a rollback to a savepoint fails for another
reason, the block's `COMMIT` gets that error too.

**Test.** sql `lives::an_open_block_is_told_that_its_session_ends_whatever_it_tries_next` and
`endings::a_transaction_whose_id_was_called_aborted_fails_its_commit_even_after_a_savepoint`.

**Cost.** See [a pool's reset pays twice](reset-after-a-fault-pays-twice.md).
