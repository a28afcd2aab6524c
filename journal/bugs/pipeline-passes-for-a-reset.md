# A pipeline that begins with `set_config` passes for a pool's reset

**Found by:** the tester of `tenants`.

**Cases:** `tenants/tenant-pipeline-outstays-a-stop`, `tenants/failover-closes-a-tenants-pipeline`

**How it showed:** A stopping proxy or node went on taking such payments, and cut them off at its deadline. Behind the proxy, 6 to 15 of 16 unconfirmed ones were stored. After a failover that outlasted `statement_timeout`, the session closed with no error.

**Cause:** Read: `Relay::take_reset`, `refuse_if_dismissed` and `Replies::fail` judge an exchange by its first message.

**Fix:** Open. Judge all requests up to the next `Sync`.

**Test:** Its cases, in `tests/cases`.
