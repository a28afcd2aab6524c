# `pg_blocking_pids` gave only one of a waiter's blockers

**Found by:** an unmerged branch.

**Cases:** None.

**How it showed:** Behind two readers, a waiter for a table was shown with one of them. Ending all the sessions that it named did not
free the waiter.

**Cause:** It asked only whom the waiter is directly behind.

**Fix:** It adds those that hold the table or the advisory lock in a conflicting mode, and those that have waited longer for it.

**Test:** `a_waiter_is_shown_with_all_that_block_it` in `crates/sql/tests/sessions/observing.rs`.

**Cost:** For a session that is waiting, it costs as much as reading `pg_locks`.
