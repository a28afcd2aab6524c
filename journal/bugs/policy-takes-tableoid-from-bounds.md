# A policy took `tableoid` from today's partition bounds

**Found by:** a reading of the fix for `tableoid` in queries.

**How it showed:** A policy allowed the rows of the default partition. After another partition was attached, a transaction with an older snapshot lost sight of a row that it should have found there.

**Cause:** A scan's policies were bound before its row was noted as coming from a scan, so `tableoid` was computed as for a row that is being written.

**Fix:** The row is noted first.

**Test:** sql `borrowed_snapshots::a_policy_takes_tableoid_from_the_partition_in_which_the_row_was_found`.

**Cost:** None.
