# A second lock of a partition's row panicked

**Found by.** Testing.

**Cases.** `schema/second-lock-of-a-partitions-row-panics`, `reports/second-lock-of-a-partitioned-row-panics`

**How it showed.** Two levels of one query locked a row that was updated meanwhile, and the session ended with `XX000`.

**Cause.** The first lock stored the row's new key without its partition's position, and the second took the key's first bytes for that.

**Fix.** A lock leaves the key as the scan gave it. To put the position back was not enough: if the row had got another primary key, the second lock sought that one in the snapshot and lost the row, in any table.

**Test.** sql `partitions::two_levels_of_a_query_lock_a_row_that_was_updated_meanwhile`.

**Cost.** None.
