# A cancel that moves with its session hits the next statement

**Found by.** Tests of the proxy.

**Cases.** `proxy/cancel-hits-the-next-statement`

**How it showed.** A client cancelled a streaming query whose node had frozen. A second after that query's error, its `INSERT` got `57014`.

**Cause.** The new node kept the cancel for the next request, though it had itself failed and ended the exchange that the cancel was for.

**Fix.** The end of an exchange forgets what was carried for it.

**Test.** `crates/proxy/tests/proxied/exchanges.rs`: `a_cancel_ends_with_the_query_that_was_lost`.

**Cost.** None.
