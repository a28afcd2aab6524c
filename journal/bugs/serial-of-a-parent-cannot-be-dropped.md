# A partitioned table's serial column could not be dropped

**Found by.** Testing.

**Cases.** `schema/refused_drop_serial_of_parent.sql`

**How it showed.** `DROP COLUMN` got `2BP01`.

**Cause.** The sequence went with the parent's column, while the partitions' defaults still drew from it.

**Fix.** The partitions lose the defaults of a dropped column first.

**Test.** sql `scripts::partitions_inherit`.

**Cost.** None.
