# The ID of an attempt that failed early passes to another transaction

**Found by:** the reading of the known limits.

**Cases:** `repairs/unused-id-passes-on`

**How it showed:** A client took an ID from `baton_next_xact_id()`, and its attempt failed or was rolled back before it wrote. The session's next write committed under that ID, so the failed attempt was called `committed`.

**Cause:** Only a write spent the ID.

**Fix:** A transaction's failure aborts an ID that has been shown and not used. Dropping it would not do: the manual let a client keep it for its next attempt, and that client would read `aborted` for a commit and pay twice.
So the next write gets `40001`, which makes `aborted` true of both, unless the client has asked for a new ID.

A client's `ROLLBACK` does the same, unless its transaction was read-only, and so does `RESET ALL`, with which pools such as asyncpg's take a session back.
A transaction that commits without a write leaves the ID. It has committed and has changed nothing, so either answer is true of it.

The case at first required the next write to succeed under a new ID. But one client that keeps its ID over a rollback, as the manual of 0.7.0 allowed, sends the very same requests, and would then read `aborted` for a stored payment. So the case now lets that write get `40001`, and repeats it.

**What no node can mend.** Behind a pool that sends nothing between two clients, one asks for an ID and leaves, and the next writes. The node gets exactly the bytes of one client that asks and then writes, for which the answer must be `committed`.
Such a pool needs `pg_current_xact_id()`, which belongs to a transaction and not to a session.

Only giving up the function would prevent it. An ID that its transaction had to name again would be safe, but then no single statement could use it unchanged, which is its whole purpose. Letting an unused ID lapse would rest on a clock, and a pool hands a session on in microseconds. A pool says nothing at log-in by which it could be refused the function.

**Tests:** sessions `next_ids::an_attempt_that_fails_before_it_writes_shares_its_id_with_no_commit`, `nor_does_one_that_its_client_or_its_pool_gives_up`, `a_transaction_that_gets_over_an_error_keeps_its_id` and `an_id_outlasts_what_can_have_been_no_attempt_to_write`.

**Cost:** One `40001` for a client that writes after such an ending without asking again.
