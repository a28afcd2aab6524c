# HAProxy sent a cancel to a frozen node

**Found by.** Tests of the clients, as a lead from reading.

**How it showed.** A cancel through `deploy/haproxy.cfg` went to the node with the fewest connections. If that one had just frozen, and had not yet failed
three checks, the statement on a healthy node ran on.

**Cause.** A cancel is a new connection, and was balanced like any other.

**Fix.** The proxy reads the node's ID from the cancel's process ID, and picks that server. If that node is the frozen one, the session is about to be cut anyway.

**Still open.** The proxy can't read a cancel that is sent over TLS, as libpq 17's, lib/pq's and asyncpg's may be. One of those can still be lost in the 1.5 to 3 s
after a node freezes. The client can send it again. HAProxy can't move a connection to another node once the frozen one's kernel has accepted it, and no repair was found.

**Test.** `tests/clients/test_riding_through.py`: `test_haproxy_sends_a_cancel_to_its_sessions_node`. `test_haproxy_sends_an_encrypted_cancel_to_its_sessions_node` is expected to fail.

**Cost.** The proxy picks a node only once a client's first 8 bytes have come, or after 5 s.
