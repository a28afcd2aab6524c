# A read lasted as long as the sweep of a dead load, or chased a living one

**Found by:** tests of the fix in [readers-walk-a-bulk-load.md](readers-walk-a-bulk-load.md).

**Cases:** `recovery/later-commit-reads-a-dead-load`, `recovery/serializable-commit-reads-a-dead-load`, `recovery/scan-chases-a-load`, `recovery/rolled-back-load-holds-up-scans`

**How it showed:** A node died with 30 million rows uncommitted. The first read of the table's newest row took about 0.5 s, but the second or third took 20 to 34 s. A count beside a living load took 5 to 7 s.

**Cause:** There were four.

1. Of a read's 34 s, `baton_waits` gave 22 s to `processor` and 0.5 s to `block`. A scan ended its turn at each leaf with litter, to let the sweeper clear it. A load's first 2,048 leaves have no seal, and the sweeper, which earlier reads had called, takes dozens of leaves in a turn. So the scan waited for thousands of long turns.
2. Beside the living load, nine tenths of each slow count went to `descent`. A scan looks for its range's last leaf, to know where to end. The loader added leaves faster than another node could fetch one, so that search ended only when the loader happened to stall. A read or an insert of a key beyond the load ran the same race.
3. After a `ROLLBACK`, the sweeper could break each seal before a scan behind it had reached that. A simulated run shows it.
4. With all of those fixed, reads still took up to 38 s, and fetched thousands of full leaves. This was the main cause. A few seconds after a node first uses a table, it samples scattered leaves for statistics. That scan reported each leaf's litter to the sweeper, which broke a whole parent's seal to tidy the one leaf.

**Fix:**

1. A scan stands back for 250 ms in all. After that it takes turns like any other statement.
2. A descent that has fallen behind eight times keeps the leaf's parent on its own node. A transaction fetches that parent after each 16 leaves that it fills, and so stops. Each waits for the other for 512 ms at most. No message changes, and a loader of 0.7.0 is chased as before.
3. Before it breaks a seal, a sweep lets the merges catch up, and rests for about as long as that parent will take it.
4. No scan reports the litter of a sealed leaf, unless it has found the parent unsealed.

**Test:** In `crates/transactions/tests/transactions/seals.rs`: `a_sample_of_a_dead_load_leaves_its_seals_alone`, `a_scan_of_a_dead_load_does_not_wait_a_long_turn_for_each_leaf`, `the_end_of_a_table_is_reached_although_a_load_keeps_moving_it` and `a_scan_overtakes_the_sweep_of_a_load_that_has_rolled_back`.

**Cost:** A load pauses while another node catches up with it. Loads on several nodes that share a parent each wait for it once in 16 leaves. Removing a sealed load takes 0.25 ms more for each leaf, also in `ROLLBACK TO`.
