# A write joins a transaction that was lost

**Found by:** an existing test, once new texts were planned ahead.

**How it shows:** A proxied session loses its node amid an implicit transaction that has only read. Its client then sends a `Close` and a write whose text the new node knows. The write gets no `40001`, and the exchange ends as if in a block.

**Cause:** The loss is told at the first request that needs the transaction, if none is open. A `Close` needs none, but the fetch for its whole batch had opened one by then.

**Fix:** Nothing is fetched or routed for a session with an untold loss.

**Test:** `nothing_joins_a_lost_transaction_that_had_only_read` in `crates/proxy/tests/proxied/exchanges.rs`.
