# A rerun takes a pipeline's whole time off each statement's timeout

**Found by:** testing.

**Cases:** `tenants/rerun-charges-each-statement-for-all`

**How it showed:** Thirty statements of 0.1 s under a timeout of 1.5 s lost their node after 2 s, and got `57014` at once.

**Cause:** `start_clock` takes the time since the proxy's last note off every statement of the exchange.

**Fix:** The lost time is charged only if at most one statement of the exchange can have taken it. Transaction control and settings don't count as such.

**Test:** `no_statement_is_charged_for_the_others` in `crates/proxy/tests/proxied/timeouts.rs`. `a_stuck_statement_among_several_is_charged` is expected to fail.

**Cost:** Among several statements, one that is stuck gets its whole `statement_timeout` again. Nobody knows when it began. A guess from the rerun's own pace would fail sound statements again. A repeated note can't say it either, since a proxy of 0.7.0 takes any note for the start of its wait. It needs a new message, sent as a statement begins.
