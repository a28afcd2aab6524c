# A stopping proxy fails calls that have committed

**Found by.** Tests of the clients.

**Cases.** `drivers/stopping-proxy-fails-stored-payments`

**How it showed.** At the proxy's SIGTERM, most calls of asyncpg's pool that failed had stored their payment.

**Cause.** The proxy closed a connection right behind its commit's reply. The pool resets the session within the same call, and reported that failure as the call's.

**Fix.** A stopping proxy passes on a request that only resets its session. It tells that by the function that a leaving node uses.
A reset that was prepared earlier has no text to go by, and is still refused.

**Test.** `crates/proxy/tests/proxied/moves.rs`: `a_stopping_proxy_lets_a_pool_reset_its_session`.

**Cost.** A client that sends nothing but resets stays until `--drain-seconds` have passed.
