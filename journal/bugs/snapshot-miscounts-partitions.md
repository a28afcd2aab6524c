# An older snapshot still miscounted a partitioned table

**Found by:** testing.

**Cases:** `repairs/snapshot-miscounts-partitions`

**How it showed:** After another transaction had detached a partition, an older snapshot counted it twice if it attached it again, and still saw it after its own `TRUNCATE`. Neither was released.
A snapshot also found a partitioned table empty that had been made before it, and later filled and given another's name.

**Cause:** A scan added the partitions that others had removed, whatever its own transaction had done since. It asked whether the parent had taken another's name only if the snapshot lacked the parent.

**Fix:** It gets `40001` if its own DDL has touched a lost partition's place in the list, or has replaced the trees of a parent that has lost one. It asks about the name whenever the definition is newer than the snapshot.

**Test:** sql `old_snapshots::a_detached_partition_does_not_outlast_the_snapshots_own_changes` and `a_snapshot_cannot_read_a_partitioned_table_that_was_prepared_under_another_name`.

**Cost:** Such a scan reads one more leaf.
