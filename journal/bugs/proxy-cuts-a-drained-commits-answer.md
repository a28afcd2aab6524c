# HAProxy's reset cut a drained node's last answer short

**Found by.** Tests of the fixes to the proxy, membership and upgrades.

**Cases.** `proxy-cuts-a-drained-commits-answer`

**How it showed.** A client read the 1 MB answer of an `UPDATE ... RETURNING` at about 1 MB/s while its node got SIGTERM. It got half of the rows and a
reset, 3 times of 3, and so had to look up its commit.

**Cause.** [The repair for lib/pq](proxy-hides-a-reset.md) reset a client once nothing was unacknowledged. That is also so while data waits behind a full window.

**Fix.** A session ends in good order if two things hold. The node's connection can still be written to, so it was not reset. And its last bytes were the
drain's `FATAL` error or the closing alert of TLS, so nothing between node and proxy has hidden a reset. A Lua filter then keeps the client's socket open until
the client closes it, for up to 5 minutes. Without that, the node's failed checks would discard what is unsent.

An answer must still have left the node's connection when the node fails its checks. On loopback, the proxy's buffers took all of 1 MB.

**Test.** `tests/clients/test_riding_through.py`: `test_haproxy_passes_on_the_last_answer_of_a_drained_node` and, with and without TLS,
`test_a_drained_nodes_last_answer_outlasts_the_node`. `test_haproxy_resets_a_client_though_a_relay_hides_the_nodes_reset` guards the second condition.
Seven versions of lib/pq, with and without TLS, paid nothing twice through kills, freezes, drains and the proxy's death, on HAProxy 2.6.12, 2.8.0, 3.0.0, 3.4.0 and 3.5.0.

**Cost.** The proxy's processor time for a `SELECT 1` was 74 to 96 µs, against 65 to 81 µs, on a busy machine. An idle client of a drained node keeps its seat in the
proxy for up to 5 minutes.
