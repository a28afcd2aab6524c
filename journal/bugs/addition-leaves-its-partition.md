# An addition stored a row outside its partition's bound

**Found by:** testing.

**Cases:** `hot-rows/addition-leaves-its-partition`, `schema/addition-leaves-its-partition`

**How it showed:** An update of a partition changed the partition key and got no `23514`. Queries that prune then missed the row.

**Cause:** The planner's list of columns that an addition must leave alone lacked the partition key. `Writer::would_update_any_base` had a copy of that list.

**Fix:** Both ask `Table::columns_that_reach_out`, which names every field of a table. `baton check` reports rows outside their partition's bound. An update through the parent moves them.

**Test:** `crates/sql/tests/sessions/additions/rules.rs`: `no_addition_takes_a_row_out_of_its_partition` and `the_check_names_a_row_outside_its_partition_and_an_update_moves_it`.

**Cost:** An update of a partition key takes its row's lock.
