# A reset watch can end a living proxy's sessions

**Found by:** tests of [the fix for dead proxies](reset-watch-hides-a-dead-proxy.md), which caused it.

**Cases:** `repairs/reset-watch-ends-a-living-proxys-sessions`

**How it showed:** A proxy's watch was reset while somebody waited for one of its locks. The proxy was also frozen, or lost a SYN, or was reset again. The holder's `COMMIT` got `40001`, and a session with an advisory lock was closed. 0.7.0 keeps both.

**Cause:** A node waits only 2 s for a new watch, which the proxy may need to notice the loss. A new watch doesn't stop the first one's timer.

**Fix:** A failed watch decides nothing. It has the kernel probe each session's own connection every second. A restarted machine resets those, and a living one acknowledges them. The proxy counts as silent only if all of them are: since the watch timed out, or else for 3.3 s. A later failure takes the inquiry over.

The probes are keepalives. A message that is not acknowledged would turn the keepalive off, so that a dead proxy's idle sessions lasted 15 minutes, and would hold up replies after a cut.

**Test:** `a_frozen_proxy_whose_watch_is_reset_keeps_its_locks` and the next two in `crates/proxy/tests/proxied/watches.rs`. The case's three scenes pass. On real processes, in one run of each, a waiter got its row 2.4 s after all packets to the proxy were dropped, and 0.13 s after all were answered with resets.

**Cost:** A probe a second for each session, until 5 s after its proxy watches again. A session whose client had stopped reading gets only TCP's own, rarer probes, and so can outlast the quick restart of its proxy's machine by up to as long as it had been stalled.
