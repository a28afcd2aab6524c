# An older snapshot's partitions had five more gaps

**Found by:** tests of the core.

**Cases:** `posted-row-is-hidden-from-its-writer`, `snapshot-takes-a-detached-key-again`, `upsert-meets-a-row-that-its-snapshot-hides`, `snapshot-counts-an-archived-partition-twice`, `own-ddl-hides-a-leaving-partition`

Each is a gap in [the rule that a snapshot keeps its partitions](snapshot-miscounts-partitions.md), which no release has had.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A transaction didn't find a row that it had posted to a newly attached table. | `has_written` didn't count posts. | It does, also for its other caller, the commit that asks about an unchecked unique index. |
| It inserted a key of a detached partition, and read two rows with that key. | The insert went to the partition that had taken over. | A scan that has both gets `40001`, if the table has a unique index and the transaction has written to such an heir. |
| An upsert skipped or updated a row that the snapshot's reads passed over. | The row itself was older than the snapshot. | A conflict in such a partition gets `40001`. |
| A partition that had moved to a new parent, or into a view, counted twice. | A parent that the snapshot lacked was read by its latest list. A view is always the latest. | Such a parent had no partitions. A statement that reads a detached table both ways gets `40001`. |
| After its own DDL, a report missed a leaving partition. | The plan lacked that partition, which was taken for the transaction's own doing. | It counts as lost. |

**Test:** sql `posted_inserts::a_row_that_was_posted_to_a_newly_attached_table_is_not_hidden_from_its_writer`, and `old_snapshots::a_snapshot_does_not_show_a_detached_key_beside_its_own` with the three after it.

**Cost:** The second and third rules go by partitions and not by keys, so their `40001` can be needless.

**A sixth, fixed later:** A key showed twice if it was deleted from the default partition, which then lost that value to a new partition. The rule by partitions would refuse reads there that are right. So a write to a partition that is newer than the snapshot looks its unique keys up in the default partition, and gets `40001` if the snapshot shows one. A transaction could also make that partition itself, with the key already in it, so `CREATE` and `ATTACH` test bounds at its snapshot too. The tests are `old_snapshots::a_snapshot_does_not_show_a_key_of_the_default_partition_beside_its_own` and the one after it.
