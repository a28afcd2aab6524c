# A stable function was planned for a later snapshot than it read at

**Found by.** Testing.

**Cases.** `schema/stable-function-loses-a-partition`, `schema/stable-function-trusts-newer-definitions`

**How it showed.** At read committed, one statement summed a ledger to 105 directly and to 5 in a function, beside `DETACH ... CONCURRENTLY`.
After `SET NOT NULL` such a function gave the wrong first row, and after `CREATE INDEX` it got `40001`.

**Cause.** The catalog judged a plan by the transaction's snapshot, which read committed lacks, while the function read at its caller's.
The reverse also happened: a detach could begin between the check of the caller's plan and its snapshot.

**Fix.** Planning and `still_hold` are given the snapshot that the plan will read at, and a body checks before each query that its plan suits that snapshot.
A scan passes over a partition whose detach had begun by its snapshot, whatever its plan lists.

**Test.** sql `borrowed_snapshots::a_stable_function_keeps_the_partition_that_its_caller_has`, `borrowed_snapshots::one_statement_may_call_a_stable_function_at_two_snapshots`, `borrowed_snapshots::a_statement_that_was_planned_before_a_detach_reads_as_its_snapshot_says`, `borrowed_snapshots::a_stable_function_does_without_rules_and_indexes_that_are_newer_than_its_caller`.
The simulator's workload `partitions` compares a count with a stable function's, also through a cursor.

**Cost.** Each statement that scans a partitioned table reads that table's schema version once more.
