# The audit log missed a log-in that was refused for want of TLS

**Found by:** the tester of rights, log-ins and the audit log.

**Cases:** `rights/audit-misses-refusals-for-tls`

**How it showed:** A plain client of a node that requires TLS got `28000`, and had no `refused` entry.

**Cause:** Only the errors of `Login::log_in` were entered, and this one came before it.

**Fix:** `Reception` reports the refusal at the one place where it sends any, with the names from the startup packet. A proxy has no audit
log, and still writes its own refusals to its ordinary log.

**Test:** `a_refusal_for_want_of_tls_is_entered` in `crates/pgwire/tests/protocol/rules.rs`.

**Cost:** None known.
