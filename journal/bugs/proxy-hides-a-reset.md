# lib/pq paid twice behind HAProxy

**Found by.** Reading [the repair for lib/pq](orderly-close-makes-lib-pq-pay-twice.md).

**Cases.** The load of `sessions/go-sql-pays-twice`, sent through `deploy/haproxy.cfg`.

**How it showed.** With lib/pq 1.10.7, 1.10.9, 1.12.1 and 1.12.3, six kills of a node made one or two of about 8,000 calls of `db.Exec` pay twice. Without the
proxy, none did. With more clients, and versions 1.10.7 and 1.12.3, six kills gave 8 and 14, two freezes gave 5 and 1, and six kills of the proxy itself
gave 59 and 55. One PostgreSQL server whose backends were terminated gave none, with or without the proxy.

**Cause.** HAProxy ends a client's connection in good order, however the node's ended. lib/pq then sends the statement again, and another node is
there to take it.

**Fix.** HAProxy resets a client only for the action `silent-drop`, and runs actions only before it forwards a reply. So a Lua action now forwards all of the
node's replies, waits for the client to have them, and returns when the node's side ends. `silent-drop` follows it. `option nolinger` covers the
proxy's own death. A cancel still ends in good order, since libpq wants that.

HAProxy 2.6 sends no reset if it may use `TCP_REPAIR`, and otherwise one that lives for a single hop. So there the file gives up root, and has HAProxy take
IPv4 clients for IPv6 ones, whose hop limit it then sets to no effect.

With a router between client and proxy, kills and freezes then made no call pay twice on HAProxy 2.6.12, 2.8.0 and 3.4.0, nor did kills of 2.6.12 itself.
3.2.0 aborts in its `leastconn` balancer when nodes are killed, with the old file too.

**What failed.**

- `option nolinger` and `option abortonclose` alone: HAProxy sends its FIN first.
- [A repair in the node](other-proxies-hide-a-reset.md).

**Test.** `tests/clients/test_riding_through.py`: `test_haproxy_resets_the_clients_of_a_failed_node`. A first attempt dropped the error of a failed log-in, which
`test_haproxy_passes_on_the_error_that_ends_a_session` checks.

**Cost.** HAProxy needs Lua. Its processor time for a `SELECT 1` was 52 to 64 µs, against 50 to 57 µs, on a busy machine. A session is reset after 24 days,
which is HAProxy's longest delay. Except in [a drain](proxy-cuts-a-drained-commits-answer.md), an orderly end is now a reset too, so lib/pq can report an error where it
used to retry safely.
