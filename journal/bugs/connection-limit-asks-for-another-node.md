# A database's connection limit sends the client to another node

**Found by:** the test of [sessions between two nodes](ending-is-forgotten.md).

**How it showed:** A log-in past `CONNECTION LIMIT` got `57P03`, where PostgreSQL gives `53300`. The proxy tried every node for 30 s first.

**Cause:** Every error of class 53 at a log-in was taken for one node's trouble.

**Fix:** `53300` is passed on, since that limit holds for the whole cluster.

**Test:** `a_session_between_two_nodes_is_listed_counted_and_can_be_ended` in `crates/proxy/tests/proxied/between.rs`.
