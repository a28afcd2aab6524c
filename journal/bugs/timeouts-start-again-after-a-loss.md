# Two timeouts start again when a proxied session loses its node

**Found by.** Tests of the clients.

**Cases.** `drivers/timeouts-start-again-after-a-loss`

**How it showed.** A `lock_timeout` of 4 s ended its wait after 7 s, when the node died at 3 s. So did the `transaction_timeout` of a block that had only begun.

**Cause.** `apply_settings` takes nothing off the lock's timeout for a rerun, and the mark's `Work::Begun` has no age.

**Fix:** A block that has only begun tells its proxy how old it is, sixteen times within its `transaction_timeout`.

No note says how long a lost statement had waited for a lock. But the lost run took about as long as the rerun to reach that lock, so the rest of its time is charged. The wait always keeps one second, or its whole limit if that is less. Otherwise a failover would fail every short wait behind it.

A session that moved twice also had its idle time counted twice, and so met `idle_session_timeout` early. The note that seats an idle session now restarts the proxy's count.

**Test:** `crates/proxy/tests/proxied/timeouts.rs`.
