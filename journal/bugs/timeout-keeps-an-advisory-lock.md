# A lock was kept although its statement had timed out

**Found by.** Tests of the clients and of the fixes to sessions.

**Cases.** `timeout-keeps-an-advisory-lock`

**How it showed.** While storage was paused, `SELECT pg_try_advisory_lock(7)` as a simple query got `57014`, and its session kept the lock.

**Cause.** A simple query commits before its last tag, so the replies that were taken back did not count as those of a finished statement.

**Fix.** They count, and the session is closed, as with the extended protocol.

**Test.** `crates/sql/tests/sessions/lives.rs`: `a_session_whose_lock_is_taken_back_from_a_simple_query_is_closed`.

**Cost.** None.
