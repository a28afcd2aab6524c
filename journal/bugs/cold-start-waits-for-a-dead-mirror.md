# A set that had restarted could not lose a mirror yet

**Found by:** simulator seed 884376475255 at 234857e, one of 3,000.

**How it showed:** Everything restarted. Two mirrors caught up and served, and the nodes joined as new lives. One of those mirrors died 45 ms later, before the third had caught up, and storage waited for good.

**Cause:** The third could be vouched for only if the other mirror had copied all that the former lives were told. That is counted by passes that begin after those lives have left, and none had run yet.

**Fix:** The doubt is only about a folder's earlier runs. So a mirror that takes its seat beside one that isn't voting announces the present incarnations to both others, copies from them once more, and reports whom it has thus
*covered*. A mirror whose own claim is covered needs no proof about former lives. Holding the first two back until the third had caught up was set aside, since a long catch-up would then be an outage.

**Test:** `crates/storage/tests/storage/histories.rs`: `a_set_that_serves_after_a_cold_start_outlives_a_mirror_though_the_third_has_not_caught_up`, which fails with the planted bug `mirrors-cover-nobody`.

**Cost:** A round trip and an empty pass at a cold start.
