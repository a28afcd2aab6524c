# Cancelling an errand ended its node's life

**Found by.** Tests of the clients and of the fixes to sessions.

**Cases.** `cancel-evicts-the-node`

**How it showed.** Within 500 cancels of a conditional debit that changed no row, a healthy node left the cluster. No release had it.

**Cause.** [The wait for the origin's own tick](errand-ignores-timeout.md) had become interruptible, and any error of an errand that may
write ends the life.

**Fix.** An errand that has stored nothing and is stopped there counts as declined.

**Test.** `crates/sql/tests/sessions/errands.rs`: `stopping_an_errand_that_changed_no_row_ends_no_life`.

**Cost.** None.
