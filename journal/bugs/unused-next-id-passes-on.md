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

**A second attempt** looked for anything that a node can tell, and found nothing sound:

| Sign of a new client | Why it proves nothing |
| --- | --- |
| A second question for an ID | One client may ask twice, as when two of its layers do, and the manual lets it keep the first answer. With a new ID it would read `aborted` for a stored payment. Failing the next write would fail each of its attempts. |
| The `SET`s that PgBouncer sends as it changes clients | It sends none between like clients. One client may send the same between its question and its write, and would then never commit. |
| Reporting an open transaction while an ID is out, so that a pool keeps the session with its client | Drivers then leave out their `BEGIN`, and a transaction's statements commit one by one. |

So each fix changes what a client must send. This one was designed, and not built:

- A write that finds an earlier transaction's ID on its session commits only if it has named that, by `SET LOCAL baton.xact_id` or `set_config`. Otherwise it gets `40001`, and the ID stays aborted. One that names another ID fails too, which also covers a pool that sends the question and the write to different sessions.
- Each transaction that asks gets a new ID. A guest makes the same test against the ID in its errand's stub.
- A session that is never shared may `SET baton.xact_id = next`, and works as today. Release 0.9.0 accepts both settings, so programs could change before the roll.

It would break every program that follows the manual of 0.9.0 and calls `baton_next_xact_id()`, `baton bench` among them: from `baton finalize`, each such write would get `40001`. Clients with connections of their own would gain nothing for that. So the function keeps its form until its owner decides otherwise.

**Tests:** sessions `next_ids::an_attempt_that_fails_before_it_writes_shares_its_id_with_no_commit`, `nor_does_one_that_its_client_or_its_pool_gives_up`, `a_transaction_that_gets_over_an_error_keeps_its_id` and `an_id_outlasts_what_can_have_been_no_attempt_to_write`.

**Cost:** One `40001` for a client that writes after such an ending without asking again.
