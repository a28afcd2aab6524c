# A stopping proxy refused the reset of a session that had no node

**Found by:** the audit of 0.8.0.

**Cases:** `audited/stop-between-nodes-refuses-a-reset`

**How it showed:** With a node and the proxy both stopped, asyncpg reported a closed connection for 17 committed payments in 16 stops. Its pool resets the session within the call that has committed.

**Cause:** Clients were dismissed in two places. The one for a session between nodes closed the connection without looking at the client's last words.

**Fix:** A search for a node ends with the same `Departure` as a stay on one, and `Relay::run` alone dismisses. It takes back what no node has been sent, judges that with the last words, and finds a node if they are a reset. A session that can't move is closed at once, as before, since its locks are gone.

**Test:** proxied `resets::a_stopping_proxy_finds_a_node_for_a_reset_and_for_nothing_else`.

**Cost:** None.
