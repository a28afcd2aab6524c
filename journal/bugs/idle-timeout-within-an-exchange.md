# An idle timeout ended a session between a `Flush` and its `Sync`

**Found by.** Tests of sessions, as a lead.

**Cases.** None. The tests below have the statements.

**How it showed.** A client that read a portal slowly, with a `Flush` after each `Execute`, got `57P05` or `25P03`. PostgreSQL starts those timers
only at `ReadyForQuery`.

**Cause.** Every wait for the client had the timer.

**Fix.** Within an exchange the timer runs only if the session has written or holds an advisory lock. There it stays, since it is what an operator
sets to keep a stalled client from holding others up.

**Test.** `timeouts::a_client_that_is_within_an_exchange_is_idle_only_if_others_may_wait_for_it`.

**Cost.** A stalled reader keeps its snapshot and its weak table locks until `transaction_timeout`, as in PostgreSQL.
