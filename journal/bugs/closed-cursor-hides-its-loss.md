# A lost node's error goes to a request whose errors drivers drop

**Found by.** Tests of the applications, of the proxy and of the clients.

**Cases.** `applications/closed-cursor-hides-its-loss`, `proxy/savepoint-user-loses-its-session`,
`drivers/nested-transaction-poisons-its-pool`, `drivers/lost-deallocate-poisons-odbc`, `drivers/swallowed-loss-becomes-25p02`

**How it showed.** pg-cursor read the rows of an `UPDATE ... RETURNING`, lost its node, and closed the cursor with success and with nothing stored. After a plain query it waited for ever.
Every nested transaction of psycopg lost its connection with its node. TypeORM and psqlODBC kept connections on which every retry failed, and PDO never saw the `40001`.

**Cause.** A resumed session gave `40001` to whatever came next. Drivers drop that error for a `Close`, and for a `ROLLBACK TO`. The second was known, and so ended the session.

**Fix.** Such a request succeeds where that hides nothing, and otherwise ends the session. An implicit transaction that has changed nothing takes `Close` and `Sync`. The mark says so from level 2.
One that has changed something ends its session at a `Close`. A lost block takes `SAVEPOINT`, `ROLLBACK TO`, `RELEASE` and `DEALLOCATE`, and fails its next statement or its `COMMIT`.

It would not do to fail the `ROLLBACK TO` and let the `ROLLBACK` pass. A client that answers the error with psycopg's `Rollback` would then leave its outer block
[with no exception](stopped-rollback-to-loses-a-payment.md).

**Test.** `crates/proxy/tests/proxied/exchanges.rs`: `closing_a_lost_portal_ends_the_session_only_if_something_was_lost`, `nothing_joins_a_lost_transaction_that_had_only_read`
and `clean_ups_succeed_in_a_lost_block_and_hide_nothing`.

**Cost.** A client that retries only from a savepoint gets `40001` each time, as it does in PostgreSQL with a stale snapshot.
