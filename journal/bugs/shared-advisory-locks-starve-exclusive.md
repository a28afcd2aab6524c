# Sharers of an advisory lock starved an exclusive request

**Found by:** testing.

**Cases:** `histories/shared-advisory-locks-starve-exclusive`

**How it showed:** The request waited for as long as overlapping sharers kept coming.

**Cause:** A compatible request was granted without a look at the queue, which is PostgreSQL's rule only for rows.

**Fix:** A newcomer to an advisory lock queues behind its waiters. See also [tries and tables](sharers-pass-the-waiter.md).

**Test:** `crates/sql/tests/sessions/rechecks/turns.rs`: `sharers_of_an_advisory_lock_queue_behind_a_waiter`.

**Cost:** Sharers wait behind an exclusive request, as in PostgreSQL.
