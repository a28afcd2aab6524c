# Open: HAProxy cuts off a slow reader

**Found by.** Tests of the clients and of the fixes to sessions.

**Cases.** `haproxy-cuts-a-slow-reader`

**How it showed.** Behind `deploy/haproxy.cfg`, a `pg_dump` whose output stalled for 45 s failed with a lost connection. The file of 18f433c
let it wait.

**Cause.** [The repair for vanished clients](haproxy-hides-clients-and-cancels.md) sets `tcp-ut 30s`, which also ends a connection whose
living peer takes no data. The proxy can't tell who holds locks.

**Fix.** None. Without that setting, a client that vanishes with a reply on its way keeps its row locks until TCP gives up, for about 15
minutes, which is worse than an error.

Watching for unacknowledged data in Lua can't replace the setting. A client that held a row lock stopped reading a 600 kB result, and then vanished. Without `tcp-ut`, its lock was
still held after 70 s. The node had sent everything, and the proxy's socket had nothing unacknowledged, just as for a living reader. Only the unanswered probes of its window
differ, and HAProxy can't read their count.

**Test.** `tests/clients/test_riding_through.py`: `test_haproxy_waits_for_a_slow_reader` is expected to fail.
