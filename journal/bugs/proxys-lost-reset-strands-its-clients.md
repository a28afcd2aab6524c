# Open: a client never hears of HAProxy's lost reset

**Found by.** The tester of the fixes to the proxy, membership and upgrades.

**Cases.** `proxys-lost-reset-strands-its-clients`

**How it showed.** The proxy's machine was unplugged for 4 s. All 12 clients that awaited an answer, with default keepalives and no deadline, still
waited 20 s after its return.

**Cause.** [The repair for lib/pq](proxy-hides-a-reset.md) ends a session with a reset, which unlike an orderly end is sent only once.

**Fix.** None was found. A node first [sends something that must be acknowledged](lost-reset-strands-a-committer.md), but the proxy can't add to an encrypted
session. The repair stays, since paying twice was worse. A client's keepalives end the wait.

**Test.** `tests/clients/test_riding_through.py`: `test_haproxys_reset_reaches_a_client_whose_path_was_down` is expected to fail.
