# Open: two timeouts start again when a proxied session loses its node

**Found by.** The tester of the clients.

**Cases.** `drivers/timeouts-start-again-after-a-loss`

**How it showed.** A `lock_timeout` of 4 s ended its wait after 7 s, when the node died at 3 s. So did the `transaction_timeout` of a block that had only begun.

**Cause,** read and not proved. `apply_settings` takes nothing off the lock's timeout for a rerun, and the mark's `Work::Begun` has no age.

**Fix:** Open. The mark could carry the block's age, which needs a level. No note says how long a lost statement had waited for a lock. Taking all of its time off
would fail a statement that had only been working.

**Test:** Its cases, in `tests/cases`.
