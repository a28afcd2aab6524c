# Requests that don't wait met a dead proxy's locks for 30 s

**Found by:** the author of [the fix for vanished proxies](../vanished-proxies.md), which left it.

**Cases:** none.

**How it showed:** All packets to a proxy were dropped. `pg_try_advisory_lock` got one of its sessions' locks after 29.7 s, where a waiter got a row after 2.4 s.

**Cause:** The proxy's node asked the members only whom their sessions were waiting for.

**Fix:** While a node keeps asking, each member also notes the holders there that turn a request away, and names them in its next answer. No message changes. The system's own attempts, for statistics and for tidying the catalog, don't count. The same call then got its lock after 2.6 s. Each figure is from one run on real processes.

**Test:** `those_who_do_not_wait_soon_get_the_locks_of_a_proxy_that_has_lost_power` and the next in `crates/proxy/tests/proxied/watches.rs`.

**Cost:** A proxy that is cut off for over 2 s now loses its sessions to such a request too, as it did to a waiter. Its idle clients hear of that only once it reaches a node or gives its connections up. The first attempt is still turned away, and one on a node of 0.7.0 doesn't count.
