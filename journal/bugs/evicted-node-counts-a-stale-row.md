# An evicted node counts a row from its cache

**Found by:** tests of suspected faults.

**Cases:** `suspects/evicted-node-counts-a-stale-row`.

**How it shows:** A node was paused and cut off within a block. After a rival had taken a job and committed, the node answered `UPDATE 1` for the same job.

**Cause:** Part 2 of [short holds](../short-holds.md) let any call to storage since `BEGIN` vouch for a bare tag, and guarantee 3 had been narrowed to allow it.

**Fix:** That part is deleted, and guarantee 3 has no such exception. A bare tag still need not wait for the commits under it.

**Tests:** sessions `stale_replies::no_tag_misses_a_commit_from_before_its_statement`, `short_holds::without_storage_a_block_hears_nothing_of_its_data`.

**Cost:** A tick for each write that is answered within a block, while its rows are held.
