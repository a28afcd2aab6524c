# The line at the door kept itself going on an idle node

**Found by:** tests of overload, before any release.

**How it showed:** 1,500 clients kept each transaction open for a second, and a fifth had deadlines of a second. After one table lock of 1.5 s, the rate stayed at 510 a second for good, with 8 log-ins a second, on a node that used a fifth of a core.

**Cause:** Clients that gave up were enough to bound a worker to 128 places, and each open transaction kept its place for 250 ms. The line that this made had more clients give up.

**Fix:** That bound holds only while the link is congested, or the worker has worked for 80% of the last 100 ms. So a bound that idles the node ends itself. A place is not freed while its session awaits its client, since on a full link that wait is the queue which the bound is for.

**Test:** stories `storms::the_line_does_not_keep_itself_going_on_a_node_with_room`, with the planted `door-bounds-an-idle-node`. A simulated worker is never busy, so no test has the bound on a full worker.

**Cost:** Clients that give up behind a lock or a slow disk are served in order of arrival, as in 0.8.0.
