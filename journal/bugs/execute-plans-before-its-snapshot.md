# A repeatable read that began with `EXECUTE` lost a partition

**Found by.** Testing. It was a known issue with no test.

**Cases.** `ledger/execute-loses-a-partition`

**How it showed.** Beside `DETACH ... CONCURRENTLY`, one transaction counted two rows and then one.

**Cause.** `EXECUTE`, `DECLARE`, `CREATE TABLE AS` and `COPY (query)` checked their plan before they took the transaction's snapshot. A detach that began in between was missing from the plan.
Seed 2 of the workload `partitions` at 1a174d1d lost a partition between two ordinary queries. That was never traced, but [a guessed time](detach-is-dated-by-a-guess.md) would explain it.

**Fix.** They take the snapshot first, as other queries do. Scans also [go by their snapshot](stable-function-is-planned-for-a-later-snapshot.md).

**Test.** sql `borrowed_snapshots::every_kind_of_first_query_takes_the_snapshot_before_it_waits`.

**Cost.** None.
