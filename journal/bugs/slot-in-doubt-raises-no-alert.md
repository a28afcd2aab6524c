# A slot in doubt raises no alert

**Found by:** a tester who ran real consumers of the change feed, and one of the cluster page.

**Cases:** `abroad/slot-in-doubt-raises-no-alert`

**How it showed:** Three replicas started at new addresses, which put a slot in doubt, and its consumer got `55000`. Prometheus raised nothing with the shipped rules, and would not have before 32 GB of lag. In a like trial the cluster page stayed green.

**Cause:** Read, and not proved by a patch. `slot_lags` in `crates/sql/src/replication/lags.rs` leaves out `Slot::doubt`, and both the metrics and the page go by it.

**Fix:** Open, and not yet tried. It should carry the slot's whole status, for a metric, a critical alert and a line on the page.

**Test:** `feed/slot-in-doubt-raises-no-alert` in `tests/cases` is expected to fail.
