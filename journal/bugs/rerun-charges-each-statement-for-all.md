# A rerun takes a pipeline's whole time off each statement's timeout

**Found by:** the tester of `tenants`.

**Cases:** `tenants/rerun-charges-each-statement-for-all`

**How it showed:** Thirty statements of 0.1 s under a timeout of 1.5 s lost their node after 2 s, and got `57014` at once.

**Cause:** Read: `start_clock` takes the time since the proxy's last note off every statement of the exchange.

**Fix:** Open. Charge it to none where several statements share it.

**Test:** Its cases, in `tests/cases`.
