# Partly open: a client never hears of HAProxy's lost reset

**Found by.** Tests of the fixes to the proxy, membership and upgrades.

**Cases.** `proxys-lost-reset-strands-its-clients`

**How it showed.** The proxy's machine was unplugged for 4 s. All 12 clients that awaited an answer, with default keepalives and no deadline, still
waited 20 s after its return.

**Cause.** [The repair for lib/pq](proxy-hides-a-reset.md) ends a session with a reset, which unlike an orderly end is sent only once.

**Fix.** If the node has failed its checks, the proxy first sends one byte, which no driver can act on, and resets the client once that is acknowledged.
Without TLS it does so only behind a `ReadyForQuery`, where the byte can't complete a row.

Under load, this repair first had a fault of its own. HAProxy 2.6 never wakes a Lua action whose sleep has passed before it is scheduled, so with pauses of 10 ms about one session in a hundred
was never reset on an overloaded machine. The pause is now 250 ms, and no later run showed that. A stall that long at that moment would still do it.

**Still open.** HAProxy lets no action wait once the node's connection has an error. So the reset can still be lost if the node is killed while the path to the client is down,
as it can with no proxy. From 3.2, failed checks count as such an error too. A client's keepalives end the wait.

**What failed.**

- Ending in good order, behind bytes that stop lib/pq. Without TLS a `CloseComplete` does that in all seven versions tried. Under TLS the proxy can only send a record that won't
  decrypt. That stops the retry, but lib/pq 1.12.1 and 1.12.3 then keep the dead connection in their pools, and fail every later call on it. The proxy must also find
  the ends of messages, and HAProxy 2.6.12 crashed under load with that relay, probably because `Channel.data` misjudges a buffer that wraps, in 2.6 and 3.4 alike.
- A second hop inside HAProxy would hide the error, and was not built. It doubles the open files, so 9,000 clients would need 36,000.

**Test.** `tests/clients/test_riding_through.py`: `test_a_client_hears_of_a_node_that_failed_its_checks_while_the_path_was_down` passes on 2.6 and 2.8, and fails on 3.4.
`test_haproxys_reset_reaches_a_client_whose_path_was_down`, which kills the node, is expected to fail.

**Cost.** A frozen node's clients are cut loose 250 ms later.
