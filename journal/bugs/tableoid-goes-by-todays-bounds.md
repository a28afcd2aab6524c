# `tableoid` named a partition in which the snapshot had no row

**Found by.** Testing.

**Cases.** `suspects/old-snapshot-names-another-partition`

**How it showed.** After an `ATTACH`, an older snapshot's sums by partition were wrong.

**Cause.** It was computed from the partition key and the latest bounds.

**Fix.** For a row that a scan has found, it comes from the position that the scan puts before the row's key. A lock that has waited now keeps that position.
As in PostgreSQL, grouping by the partition key alone no longer lets a query select `tableoid`.

**Test.** sql `borrowed_snapshots::tableoid_names_the_partition_in_which_the_row_was_found`.

**Cost.** None.
