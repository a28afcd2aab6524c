# A stopping proxy passes a pool's check, and drops the next statement

**Found by.** Tests of the proxy's fixes.

**Cases.** `repairs/stopping-proxy-passes-a-check`

**How it showed.** After its SIGTERM, the proxy answered `SELECT 1` or an empty query, and closed the connection at the `INSERT` that came next. A pool that checks its connections would lend that one out. No release has this bug.

**Cause.** [Letting a reset through](stopping-proxy-fails-stored-payments.md) let through all that a pool may send by itself.

**Fix.** The proxy closes the connection at a text that only checks it.

**Test.** `crates/proxy/tests/proxied/moves.rs`: `a_stopping_proxy_fails_a_pools_check_of_its_connection`.

**Cost.** None.
