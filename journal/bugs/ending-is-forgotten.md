# An ended session comes back, and one between two nodes can't be ended

**Found by:** reading [an earlier fix](moving-session-is-nowhere.md).

**How it showed:** A proxy that was cut off for over ten minutes resumed a session that `pg_terminate_backend` had ended. For up to 2.5 s after it lost its node, a session was missed by that function, by `pg_stat_activity` and by `CONNECTION LIMIT`.

**Cause:** An ending lay among its node's receipts, which are dropped, and in a bounded list in that node's memory. A failure to store it was only logged. And only a session's own node knew of it.

**Fix:** An ending is kept for good in a system tree, under the number that names the session on all nodes, and every resumption looks there. So it voids the session's older tickets too. It may use a full disk's last room, and the function fails if it still can't be stored. Refusing every session of a node whose receipts are gone would have ended innocent ones.

From level 2, each node tells the three oldest members when a proxied session comes and goes. They list one that has lost its node for 4 s. Past that it counts as gone, since nobody can tell a proxy that is cut off from one that has died, and the sessions of a dead one must not hold a database for ever.

**Test:** `an_ending_outlasts_its_nodes_receipts` and `a_session_between_two_nodes_is_listed_counted_and_can_be_ended` in `crates/proxy/tests/proxied/between.rs`. `a_session_is_listed_however_long_its_proxy_is_frozen` failed until [the roll](moved-worker-loses-its-job.md) closed that gap.

**Cost:** A key of 13 bytes stays for each proxied session that is ended so. A proxied session's start and end each send three messages, and `pg_stat_activity` takes a second round trip. The sessions of a killed proxy are listed and counted for 4 s more.
