# A reset watch can end a living proxy's sessions

**Found by:** the tester of [the fix for dead proxies](reset-watch-hides-a-dead-proxy.md), which caused it.

**Cases:** `repairs/reset-watch-ends-a-living-proxys-sessions`

**How it showed:** A proxy's watch was reset while somebody waited for one of its locks. The proxy was also frozen, or lost a SYN, or was reset again. The holder's `COMMIT` got `40001`, and a session with an advisory lock was closed. 0.7.0 keeps both.

**Cause:** A node waits only 2 s for a new watch, which the proxy may need to notice the loss. A new watch doesn't stop the first one's timer.

**Fix:** Open. The fix that caused it stays, since its bug stopped commits for 30 s after one fault. Probing the sessions' own sockets would tell a restarted machine from a frozen proxy.

**Test:** The case, which is expected to fail.

**Cost:** None yet.
