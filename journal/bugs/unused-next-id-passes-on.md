# The ID of an attempt that failed early passes to another transaction

**Found by:** the reading of the known limits.

**How it shows:** A client took an ID from `baton_next_xact_id()`, and its attempt failed before it wrote. The session's next write committed under that ID, so the failed attempt was called `committed`.

**Cause:** Only a write spent the ID.

**Fix:** A transaction's failure aborts an ID that has been shown and not used. Dropping it would not do: the manual let a client keep it for its next attempt, and that client would read `aborted` for a commit and pay twice.
So the next write gets `40001`, which makes `aborted` true of both, unless the client has asked for a new ID.

**What is left:** The ID still names the session's next writer after a transaction that ends with no error and no write. And a node can't see that a pool has given the session to another client without `DISCARD ALL`.

**Tests:** sessions `next_ids::an_attempt_that_fails_before_it_writes_shares_its_id_with_no_commit`, `next_ids::a_transaction_that_gets_over_an_error_keeps_its_id`.

**Cost:** One `40001` for a client that writes after such a failure without asking again.

The case `repairs/unused-id-passes-on`, in `tests/cases`, shows the part that is open.
