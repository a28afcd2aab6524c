# Building or checking an index held its worker, and got the node evicted

**Found by.** Testing

**Cases.** `rows/index-build-evicts-node`, `rows/check-evicts-node`, `rows/index-build-refused-as-one-slow-row`

**How it showed.** Over cached big values, `CREATE INDEX` held its worker for seconds, and the node left the cluster, or the build got `54000` for one
slow row. `baton check` evicted all three nodes in turn.

**Cause.** These loops yielded once in 128 leaves or 16 MiB of entries, whatever the rows' size or the expression's cost.

**Fix.** `Pace` yields every 5 ms by the clock. Builds, rewrites, validations of checks, `baton check` and the comparison of a snapshot with its table
step it for each row.

**Test.** `tests/cli/long_jobs.rs`: `an_index_is_built_and_checked_although_its_rows_take_seconds_in_all`.

**Cost.** Each row of those jobs reads the clock once. Not measured.
