# An older snapshot saw a partition go, but not the rest of that transaction

**Found by:** testing.

**Cases:** `audits/audit-sees-half-of-an-archiving`

**How it showed:** One transaction carried a partition's sum into an opening balance and dropped the partition. An older snapshot then came to a total of 30, and not 100.
The same mistake made it count the rows of a table that was attached later, miss rows that had left the default partition, and find a table empty that had taken another's name.

**Cause:** A statement takes the latest definitions, and reads rows at its snapshot.

**Fix:** If a parent's definition is newer than the snapshot, a scan reads the snapshot's list too, and prunes by both. It reads a detached partition by its old definition, and gets `40001` for a dropped one.
It passes over one that came with rows, which fails a serializable transaction that goes on to write. A table that takes a name which its own transaction has freed is denied a past, as after a rewrite.
A table that is dropped in one transaction and made again in another is still merely empty to an older snapshot, like any new table.

**Test:** sql `old_snapshots::a_snapshot_does_not_miss_a_partition_that_has_gone_since`, and the three tests after it.

**Cost:** Such snapshots get `40001` where PostgreSQL answers. Creating, renaming or indexing a table reads one more record. Nodes of 0.7.0 still use the latest list.
