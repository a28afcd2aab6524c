# The HAProxy file kept vanished clients, and lost cancels

**Found by.** Testing.

**Cases.** `clients/vanished-behind-haproxy`, `clients/cancel-lost-behind-haproxy`

**How it showed.** A client that lost power kept its row locks for up to a day. While storage was silent, a cancel never arrived.

**Cause.** A node's keepalives reach only the proxy. With no node ready, the proxy turned away every new connection, and a cancel
is one.

**Fix.** The proxy sends keepalives of its own, and falls back on any node that answers when none is ready.

**Test.** `tests/clients/test_riding_through.py`: `test_haproxy_passes_a_cancel_on_while_no_node_is_ready` and
`test_haproxy_frees_the_locks_of_a_client_that_vanishes`.

**Cost.** Twice as many health checks.
