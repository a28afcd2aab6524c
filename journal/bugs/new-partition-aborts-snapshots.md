# A new partition failed every older snapshot

**Found by.** Testing.

**Cases.** `schema/new-partition-aborts-snapshots`

**How it showed.** After `CREATE TABLE ... PARTITION OF`, a report that had begun earlier got `40001` from the parent.

**Cause.** The partition got its primary key by a rewrite, and a rewritten tree has no past.

**Fix.** A tree that has never had a row becomes the key's as it is. To be empty now is not enough, since an older snapshot may see deleted rows.

**Test.** sql `partitions::a_new_partition_fails_no_older_snapshot`.

**Cost.** None.
