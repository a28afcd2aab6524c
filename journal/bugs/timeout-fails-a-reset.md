# A timeout of a pool's reset paid twice, or leaked a session

**Found by.** Tests of the clients and of the fixes to sessions.

**Cases.** `timeout-fails-a-paid-call`, `timeout-leaks-a-pooled-session`

**How it showed.** With a `statement_timeout` of 1 s and six pauses of storage, asyncpg's pool paid 46 times twice. HikariCP lent out a
session that still had another tenant's schema.

**Cause.** A reset waits for storage here, and not in PostgreSQL. It got `57014`, which one pool reports for the call that has committed,
and the other ignores.

**Fix.** Outside a block, an exchange that only resets the session ends the session, without an error, if a timeout or a fault stops it
(`session/resets.rs`). `DISCARD ALL` did so already.

**Test.** `crates/sql/tests/sessions/lives.rs`: `a_reset_that_times_out_closes_its_session_without_an_error`.

**Cost.** A lone `SET` that times out or is cancelled loses its connection.
