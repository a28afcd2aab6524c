# A moved session gets a new process ID, and its job is given out twice

**Found by:** trying what job queues do on PostgreSQL: they mark a job with `pg_backend_pid()`, and free those whose worker has left `pg_stat_activity`.

**Cases:** `elsewhere/moved-worker-loses-its-job`

**How it showed:** When a fourth node joined, 6 of 24 payouts were freed to be paid again, though no worker had met an error.

**Cause:** An ID named its node, so each node that resumed a session gave it a new one. Keeping the ID was not enough. A session on no node was known only to the memories of the three oldest members, and only for 4 s, so a frozen proxy or a restart of all nodes hid a session that then went on. And a restarted node could issue a kept ID again.

**Fix:** From level 3 a session keeps its ID, and [the roll](../../docs/internals/proxy.md#the-roll) stores it. A session that a listing has left out never goes on: the listing stores its ending first. The first key for cancels travels with the session's state, and `pg_cancel_backend` waits up to 4 s for one that is between nodes.

| Option | Why not |
| --- | --- |
| Keep the ID, and rely on the members' memories | A sweep right after a restart of all nodes frees every job. |
| List an absent session for ever | A dead proxy's jobs would never be freed. |
| End it after a fixed time, whether or not anybody looks | Idle sessions outlast outages of any length today, and most databases have no such queue. |
| End it after 4 s if somebody looks | A monitor would end every session behind a cut of 35 s. So only a connection that the proxy itself has closed gets 4 s, and the rest 60 s. |
| Draw IDs from a stored counter | A log-in must work on a full disk, and a counter that wraps needs the roll anyway. |

At first each member's range of IDs went by its slot in the view. That broke `deploy/haproxy.cfg`, which sends a cancel to the node that the ID names, as `test_haproxy_sends_a_cancel_to_its_sessions_node` showed. So ranges still go by the node's ID, unless that is too high to have one of its own.

The new messages changed the luck of `the_sessions_of_a_stopped_proxy_are_not_listed`, which then failed: a proxy wrote its last word to a node only once, though a write may take a part of it. It now writes all that there is room for.

**Test:** `crates/proxy/tests/proxied/pids.rs`, with the planted bugs `moved-session-gets-a-new-pid`, `roll-is-not-read` and `overdue-session-may-come-back`.

**Cost:** A proxied log-in and its end each wait for one flush of the log, and any log-in reads one leaf. A session that lapses leaves a key of 13 bytes. A session that logs in on a full disk has no entry until there is room (`full-disk-leaves-a-session-off-the-roll`).

**Two more ways,** which a test found around `baton finalize`:

- A session that was on no node then had no entry, so listings left it out, and it came back. One without an entry now goes on only while the keepers list it (`session-without-an-entry-always-comes-back`), or if there has never been a listing, which the first one stores. Without that exception the simulator's full disks ended a session whose sick node had never reached the keepers, though nobody had missed it. That can still happen once there has been a listing. At first that listing went on if its note wasn't stored within a second, and so could miss one that came back (`listing-does-not-wait-for-its-note`). It now waits, as does any other on its node. The test shows the early answer and not the session's return, since a simulated flush takes effect before it stalls.
- A direct session of a node with an ID above 1,072 kept a process ID from a range that had become another's. Whoever is about to issue an ID from such a range now asks that node first. A test covers which ranges those are, and the whole was tried by hand, since it takes thousands of log-ins.

After an unnoticed return to an older folder, a new session could have [both the process ID and the origin of a lost one](lost-session-is-taken-for-a-new-one.md).
