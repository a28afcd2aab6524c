# A pipeline that begins with `set_config` passes for a pool's reset

**Found by:** testing.

**Cases:** `tenants/tenant-pipeline-outstays-a-stop`, `tenants/failover-closes-a-tenants-pipeline`

**How it showed:** A stopping proxy or node went on taking such payments, and cut them off at its deadline. Behind the proxy, 6 to 15 of 16 unconfirmed ones were stored. After a failover that outlasted `statement_timeout`, the session closed with no error.

**Cause:** `Relay::take_reset`, `refuse_if_dismissed` and `Replies::fail` judge an exchange by its first message.

**Fix:** An exchange is a reset only if all of it is. A stopping proxy reads up to the `Sync` before it passes anything on, and judges each exchange by itself. A leaving node judges all that has arrived, and each later statement as it comes. A reset that fails waits up to half a second for the rest of its exchange.

**Test:** `crates/proxy/tests/proxied/resets.rs`.
