# A session between two nodes is neither counted nor kept out

**Found by.** Tests of the proxy, of the roles and of the suspects.

**Cases.** `proxy/database-dropped-under-its-client`, `roles/locked-out-session-comes-back`, `suspects/ended-session-resumes`

**How it showed.** `DROP DATABASE` dropped a database whose client's node was drained or killed meanwhile. A role that had lost `CONNECT`, and had no session left in `pg_stat_activity`, went on writing.
So did a session that `pg_terminate_backend` had ended while its proxy was cut off, once its node had restarted.

**Cause.** Only nodes list sessions, and one that moves is on none for up to 2.5 s. A resumption checked less than a log-in. And only the old node's memory held an ending.

**Fix.** A node counts a session for 4 s after that has left it, or has asked to get in. A dead node can't, so dropping, renaming and copying also wait until 4 s after the last death.
The right to connect is checked where both ways in meet. An ending is stored among the node's receipts before `pg_terminate_backend` returns, and a node that finds the old life gone looks there.

A proxy that is frozen or cut off for longer than those 4 s is still missed, and its session then ends with its database. [A later fix](ending-is-forgotten.md) keeps endings for good.

**Test.** `crates/proxy/tests/proxied/between.rs`: `a_database_is_in_use_while_its_client_moves`, `a_role_that_was_locked_out_meanwhile_stays_out` and
`a_session_that_was_ended_behind_a_cut_stays_ended_without_its_node`.

**Cost.** Those statements can take 4 s longer. A session whose role has lost `CONNECT` ends at a planned move too. Resuming a dead node's session takes two more reads and a call to storage.
