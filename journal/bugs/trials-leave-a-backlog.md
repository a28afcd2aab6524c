# Trials left a backlog that passed for the pause

**Found by:** [tracing `checkout`'s pause](../application-pauses.md#checkout).

**Cases:** None.

**How it showed:** At a fixed rate that one node carries and three don't, clients were up to a second behind 4 s into the load, with no fault.

**Cause:** A host that had just won was draining the spread cluster's backlog, and so looked overloaded. The policy then doubted its win over a cold cluster, and spread the sessions for two more seconds. In other runs the work filled just over two nodes, and so had no trial for 10 s.

**Fix:** A cluster that trades two blocks for each transaction has not lost for being cold. Its host is not doubted, and is tried at once up to 2.25 nodes' work. **This is left:**

- A load that begins at its full rate still falls behind until it is gathered.
- At a fixed rate, a host can show a lead only while it has a backlog. One that is over 70% busy and has none loses its trial, though it would serve better.
- A host that dies on trial [spreads the load for two minutes](../gathering.md#what-went-wrong-on-the-way), since the load may have killed it. In one run, clients then fell behind by a further 0.2 s in each second.

**Test:** In `crates/sql/src/engine/placement/policy/tests.rs`, `a_host_drains_the_backlog_of_a_cluster_that_traded_blocks_before_it_is_tried` and `work_that_trades_blocks_is_tried_at_once_though_it_fills_a_little_over_two_nodes`. What is left has none.
