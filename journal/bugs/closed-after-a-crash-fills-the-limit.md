# A connection that was closed between two nodes counted for 4 s more

**Found by:** tests of the clients.

**Cases:** `x-clients/closed-after-a-crash-fills-the-limit`

**How it showed:** A pool closed an idle proxied connection just after its node had died, and the replacement got `53300`.

**Cause:** Since [sessions between two nodes are counted](ending-is-forgotten.md), one counts until a node reports its end. The proxy had no node to tell.

**Fix:** The proxy resumes such a session with only a `Terminate`. No message changes.

**Test:** `an_idle_client_that_hangs_up_between_two_nodes_is_not_listed` in `crates/proxy/tests/proxied/between.rs`.

**Cost:** One resumption. A session with an unanswered request is not resumed, since nothing may run again for a client that has hung up. It counts for the 4 s, much as PostgreSQL counts one until its statement ends.
