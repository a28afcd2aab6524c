# A resumption that its proxy had given up acted for the session

**Found by:** the testers of the proxy's trunks, of the leads, and of roles' rights.

**Cases:** `leads/stray-idle-timeout-ends-a-busy-session`, `leads/stray-runs-setval-twice`, `trunks/stray-resumption-drops-temporary-tables`, `trunks/stray-resumption-hides-a-transaction`, `leads/late-claim-ends-a-living-session`, `rights/one-ticket-opens-many-sessions`

**How it showed:** A node's packets to the proxy were lost during a failover. Living sessions lost their temporary tables, open transactions were listed as idle, and a `setval` ran on two nodes. A claim that TCP delivered after a change of password ended a session that had long gone on elsewhere. A client that spoke as a proxy got six sessions from one ticket, of which one was listed.

**Cause:** A node took a session for its own as soon as it had restored it. The proxy, which heard nothing, resumed it on another node with the old ticket, and that names only the first node. The stray ran its requests and its timers under the same process ID and origin, and its end counted as the session's.

**Fix:** A resumption is a candidate until the proxy has echoed its first note (`session/proxied/seat.rs`). That note carries the ticket which names the candidate, so every later resumption ends it first.

- A candidate runs no request or timer, begins no block, and tells the keepers nothing.
- One that fails or is refused ends the session for good only on the proxy's word: an echo, or a goodbye with no request before it. An echo replaces the proxy's record of the commit in doubt, so a refusal asks for the one value that means "several commits", which clears no doubt.
- A new seat asks every member for other seats of its session, and releases those that it finds while it still lasts. Its own heir is seated only after its end, so it never hits that. A candidate may be that heir, so from level 4 a new question ends those only while they are still arriving.
- The proxy counts all that it has sent to a lost node as tried, for nodes of 0.9.0.

No other message is new, so it holds from a node's restart, also behind a proxy of 0.9.0.

| Option | Why not |
| --- | --- |
| Ask for the echo before the old node is released, to hide its round trip | It would replace the ID in doubt while the proxy still has the old mark. |
| Release the other seats before serving | Every failover would wait for the slowest member. |
| End a refused session if no node has it | It may be between two nodes just then. |

**Test:** `crates/proxy/tests/proxied/strays.rs`, and pgwire's `proxies::one_ticket_gives_one_seat_however_often_it_is_shown`. The simulator has the checker `Seats` and the fault `strand_resumptions`, and `crates/sim/tests/seats.rs` shows that random runs catch the planted bug `candidate-takes-the-seat`.

**Cost:** Each resumption takes one more round trip to the proxy before its first request, and one question to each member in the background. Neither was measured. A `setval` that was sent to a node which then refused the session gets `40001`, though it never ran. A session whose client gives up during its resumption is listed for 60 s, where it was mostly 4 s.
