# The last proxy could not be taken off the list

**Found by:** the tester of the fixes of values, the meter and log-ins.

**Cases:** `last-proxy-stays-listed`

**How it showed:** With the only certificate taken out of `--proxy-certs`, its key still opened every role of a `cert` rule.

**Cause:** A file with no certificate was a fault, and a faulty file leaves the old list in force.

**Fix:** Only a file of authorities needs a certificate. An empty list of proxies lists nobody.

**Test:** `the_only_listed_proxy_can_be_struck_off` in `crates/pgwire/tests/protocol/rules.rs`.

**Cost:** A node that reads the file while it is being rewritten in place may list no proxy for 2 s.
