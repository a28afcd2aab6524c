# Open: a hot row crawls between nodes

**Found by.** An earlier audit (K4), and the tester of `histories`.

**Cases.** `histories/k4-hot-row-crawls-between-nodes`

**How it showed.** Eight clients on eight nodes, offered 45 payments a second between two accounts with syncs of 10 ms, made 26. Waits
reached 17 s.

**Cause.** Each waiter's claim is a logged change, which pulls the row's leaf from its holder behind a sync.

**Fix.** Not attempted. The queue would have to move from the row's cell to its holder's node, which is a new design.

**Test.** `crates/sql/tests/sessions/hot_rows.rs`: `a_load_that_one_node_serves_does_not_crawl_on_eight` is expected to fail.
