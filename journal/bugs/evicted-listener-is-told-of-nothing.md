# An evicted listener's exchange ends as if nothing had been notified

**Found by:** tests of the ledger.

**Cases:** `ledger/evicted-listener-is-told-of-nothing`.

**How it shows:** A listener's query was answered promptly, without a notification that had committed before it. Its node had just left the cluster.

**Cause:** The wait for earlier notifications took the end of the node's life for success.

**Fix:** The session then ends with no `ReadyForQuery`, unless that acknowledges a commit. Holding that reply back would turn a known outcome into an unknown one, and the listener is told either way, by the end of its session. The audit of 0.8.0 met this exception, and the manual now states it.

**Tests:** sessions `notifications::an_exchange_does_not_end_as_if_an_evicted_listener_had_caught_up`.

**Cost:** None.
