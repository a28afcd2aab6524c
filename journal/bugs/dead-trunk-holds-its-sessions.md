# A dead trunk held its sessions

**How it showed.** With every packet of one trunk dropped, and its node otherwise reachable, the clients on that trunk still waited after 45 s. No release had this bug.

**The cause.** The proxy gave such a trunk no new channels, but left its end to the keepalive, which sleeps while a request is unacknowledged. The node closed its own end after 30 s, and the news of that was lost too.

**The fix.** The proxy closes a trunk that has been silent for 3.75 s while its node's beats kept coming, and its sessions resume. The kernel probes an idle trunk every second, and a missed probe is followed by a ping, so that TCP has tried about five times by then.

Only the node can tell if just its own large packets are lost. It did close such a trunk after 30 s, but its FIN queued behind them, so the clients waited for ever. It now applies the same rule, by its end of the watch, and both ends close with a reset.

The first fix failed `a_trunk_that_alone_gets_nothing_through_keeps_no_client_from_logging_in`: a session whose large request had blocked one trunk now blocked the next every 4 s. So one that has waited 2 s and lost a node that still lives resumes on a connection of its own.

| Option | Why not |
| --- | --- |
| Close any trunk that is ignored for a few seconds | That aborts the transactions that outlast a cut. Without beats, a trunk still gets 30 s. |
| Close one that is ignored while the node is heard now | After a cut the beats come back first, on a new connection, while TCP backs off on the trunk. So they must have come for the last three quarters of the silence. |
| Ping idle trunks every second | A cut would put those into TCP's back-off too. Keepalives have none. |

**The tests.** `a_trunk_that_alone_gets_nothing_through_gives_its_sessions_up_in_time` and the three after it, with the planted `dead-trunk-is-kept`, `stuck-session-blocks-the-next-trunk` and `cut-passes-for-a-dead-trunk`.

**Measured.** Real processes had one trunk's packets dropped by nftables, twice for each kind. The longest wait was 4.0 s if all that the node sent was lost, and 4.5 s if only its large packets were. Eight open transactions outlasted each of four cuts of all connections, of 1.8 to 13.5 s, and 25 s of 10% loss each way.

**Cost.** An idle trunk has one probe a second. A session's `tcp_keepalives_` settings still don't reach a trunk, since its sessions may disagree.
