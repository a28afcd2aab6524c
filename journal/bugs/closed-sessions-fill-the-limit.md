# Sessions whose clients are gone count against a connection limit

**Found by:** testing.

**Cases:** `repairs/closed-sessions-fill-the-limit`

**How it showed:** After a proxy's planned restart, its clients got `53300` for 4 s. So did one that had hung up during a statement, and `pg_stat_activity` listed each as idle. It was new with [the list of sessions between nodes](ending-is-forgotten.md).

**Cause:** A proxy told the node of a session's end only if an idle client had hung up. Every other end looked like a lost connection, after which a session may be resumed.

**Fix:** A proxy that gives a session up sends `Unkept` with the greatest position. A `Terminate` would spare a running statement its cancel, and a node of 0.7.0 would refuse a new message. The 4 s remain behind a proxy of 0.7.0, and if a request was only partly sent or the session had no node.

**Test:** `the_sessions_of_a_stopped_proxy_are_not_listed` and `a_busy_client_that_hangs_up_is_not_listed` in `crates/proxy/tests/proxied/between.rs`.
