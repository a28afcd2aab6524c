# A transaction that added to a row and then locked it got `40P01`

**Found by:** testing.

**Cases:** `crowds/adder-queues-behind-its-own-waiter`

**How it showed:** All others only locked that one row, so no deadlock was due.

**Cause:** A waiter that has no lock on a row may join its line without a look at the cell. `Transaction::may_hold` overlooked additions, so the adder stood behind those who were waiting for it.

**Fix:** It counts additions.

**Test:** `crates/sql/tests/sessions/additions/waits.rs`: `an_adder_that_goes_on_to_lock_its_row_does_not_queue_behind_its_own_waiters`.

**Cost:** None.
