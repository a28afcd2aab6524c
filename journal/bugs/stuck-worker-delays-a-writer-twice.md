# Open: a node's stuck worker can delay another node's writer twice

**Found by:** `sickness::a_node_that_cannot_work_costs_the_others_under_a_second_once`, on five nodes with seed 3, on a commit from before territories were merged.

**Cases:** None.

**How it shows:** One writer waited 130 ms, and then 382 ms, where the test allows one wait of over 100 ms. Both lay within the same second.

**Cause:** Two pipelines that waited for the stuck worker each kept the writer's leaf for their 64 ms. A later write then met that worker itself. Its node still sends heartbeats, so nobody knows that it is silent.

**Fix:** Open. Keeping a leaf for only 16 ms [made sixteen machines collapse](../placement.md).

**Test:** That one, which is unchanged. It passes again only because other commits have moved its timing, so there is no expected failure.
