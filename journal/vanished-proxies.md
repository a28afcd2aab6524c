# The locks of a proxy whose machine is gone

**The problem.** A machine that loses power closes nothing. Each session's own keepalive took 15 to 30 s to find that out, and one of a proxy's thousands of sessions nearly always holds a hot row.

**The limit.** A node can't tell a dead machine from a lost packet sooner than TCP sends that again, which is 200 ms at first. Three more tries fit in 2 s.

| Option | Why not |
| --- | --- |
| A short keepalive on each session | 9,000 probes a second. It also sleeps while a reply is unacknowledged, and a short `TCP_USER_TIMEOUT` would end a client that reads slowly. |
| The proxy sends beats | A busy or frozen proxy sends none either. |
| The node's beats to the proxy go unacknowledged, and all its sessions end | `a_proxy_that_was_frozen_or_cut_off_aborts_no_transaction` rightly wants a transaction to outlast a cut of 10 s. |
| The same, but only once somebody waits for one of their locks | Chosen |

These were weighed on paper. While a proxy is silent, each node asks all members every 100 ms whom they are waiting for. Nothing is added to a transaction's path.
A watch used to end after a minute, which would have hidden a death in its last 2 s, so it now lasts while its proxy has sessions.

**Left.** `NOWAIT`, `SKIP LOCKED` and `pg_try_advisory_lock` never wait, so for them the keepalive still decided. That was [mended later](bugs/nowait-meets-a-dead-proxys-locks.md).

**Measured.** On real processes with TLS, and all of the proxy's packets to the nodes dropped, a waiter got a row after 2.4 s, where it took 30.4 s at `dbbcbfab`. That was one run of each.
A proxy that was frozen for 8 s kept its lock.
