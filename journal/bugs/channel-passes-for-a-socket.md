# A channel of a trunk was taken for a socket

**Found by:** the testers of the proxy's trunks, of the promises and of clients.

**Cases:** Those in the table.

**Cause:** A channel opens without a round trip, has no timer in the kernel, and shares its trunk's fate with others. The code around it still took an open channel for an answer, and a write for a delivery.

| Case | How it showed | Fix |
| --- | --- | --- |
| `trunks/stalled-reader-keeps-its-lock`, `trunks/stalled-batch-keeps-its-lock`, `trunks/slow-reader-without-locks-is-reset` | The message that sets or lifts a client's timeout waited behind the replies that the client was not reading. | It goes as a frame of the trunk, to a proxy of level 4. |
| `trunks/lock-holder-is-told-late` | An idle holder of an advisory lock heard of its loss after 6 s. | Its half second, and a waiting client's `--hold-seconds`, run from the loss until a node has seated the session. |
| `trunks/moves-to-an-unreachable-node-stall` | Sessions were sent again and again to a node whose beats came, and which took no new connection. | A node whose new trunk has timed out gets no sessions until its trunks are made. |
| `trunks/drain-resets-a-long-reply`, `trunks/drain-outruns-a-busy-link` | A node left while its last replies were on their way, and the proxy reset their clients. | A drain lasts, within its grace, until the proxy has closed each channel. |
| `trunks/late-cancel-hits-a-later-statement` | TCP delivered a cancel after a cut had healed, and it stopped a later statement on another node. | A cancel on a trunk of level 4 is only for the seat that has its key. |
| `trunks/cancel-is-lost-with-another-trunk` | A cancel went into a dead trunk that its session did not use. | It goes on the session's own. If that loses it, the session is resumed with it. |
| `promised/healed-cut-holds-proxied-sessions` | Sessions waited 12 s after a cut of 14 s had healed. | Those that wait on a silent trunk are resumed once the beats have been back for 4 s. |
| `own-connection-hangs-its-session` | A session that had gone to a connection of its own hung when that fell silent. | The proxy minds it as it does a trunk. |
| `vanished-consumer-keeps-its-slot` | The proxy gave a replication client no keepalive. | It gives it a session's default. |
| `trunks/held-log-ins-are-dropped` | Log-ins that the proxy itself kept waiting were closed to make room for newer ones. | A stranger's fair time starts anew while no node takes sessions. |

A timer on the node for a flush that waits for credit would need no new frame. But the proxy's kernel takes replies in steps of a megabyte, so that timer would also close a client that reads slowly and steadily.

**The fix's own bug,** which the story `upgrades.rs` found: each stop of a node took 2 s more. The node now waited for the proxy's close, and a temporary in `relay` kept a session's first connection open for good. The proxy drops that, but one of 0.9.0 still costs a stop those 2 s.

**Test:** `crates/proxy/tests/proxied/channels.rs`. The consumer's keepalive has none there, since the simulator's keepalives ignore these settings.

**Cost:** A stop of a node takes its whole grace while a proxy is frozen. A transaction whose request waits behind a healed cut gets `40001` after 4 s, where it might have gone on later. A session whose resumption waits for longer than `--hold-seconds` is reset. A cancel for another proxy's session makes a connection.
