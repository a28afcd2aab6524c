# An outage asks for a retry of a call that has committed

**Found by:** tests of waits, from seed 7300111.

**Cases:** `waits/outage-asks-to-retry-a-commit`.

**How it shows:** A query string or a procedure paid, committed, and then needed a block whose server was down. It got `40001`, and a client that retried paid 20 times.

**Cause:** An error behind a commit was reported as that of a later statement. An eviction closes the connection there, but an outage did not.

**Fix:** Any fault's `40001` resets the connection if its exchange has stored a commit.

**Tests:** sessions `handlers::an_outage_asks_for_no_retry_of_a_call_that_has_committed`.

**Cost:** Such a client must connect again.
