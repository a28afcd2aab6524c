# psycopg lost a payment, or half of one, when a clean-up timed out

**Found by:** tests of the clients.

**Cases:** `t-drivers/stopped-rollback-to-loses-a-payment`, `stopped-rollback-to-commits-half` and `long-rollback-to-loses-a-payment`.

**How it showed:** A nested `with conn.transaction()` was taken back by `raise Rollback`, and `statement_timeout` stopped its `ROLLBACK TO` or the `DEALLOCATE ALL` behind
that. That took a pause of storage, or a long undo. The outer block then ended with no exception, and was not stored. With three blocks, a debit was stored without its credit.

**Cause:** In PostgreSQL those statements fail only with their connection. psycopg logs their failure, and lets the `Rollback` travel on to the next block, which takes
itself back and swallows it. [An earlier repair](timeout-lost-under-savepoint.md) failed only the `COMMIT`, and any `ROLLBACK TO` cleared that.

**Fix:** After such a failure, only the same `ROLLBACK TO` can save the block. Any other fails, and a `ROLLBACK` ends the session.
The exception thus reaches the application (`session/transaction.rs`).

In a first version, that `ROLLBACK` only got an error if a limit was the cause. Tests of this fix found that psycopg2 then sends no `BEGIN` again, so that its next
payment committed statement by statement (`t-late/failed-rollback-leaves-psycopg2-in-autocommit`). That was never released.

**Test:** sql `interruptions::no_wider_rollback_succeeds_after_a_clean_up_has_timed_out`, and `endings::a_rollback_that_fails_ends_its_session`.

The third case took the `Rollback` that now reaches it for a failure of its set-up. A copy that counts it as the client being told passes.

**Cost:** Such a client has to connect again. A long undo can still meet `statement_timeout`, as it can't in PostgreSQL.
