# A long log starved an update of 200 rows, and a rollback to a savepoint

**Found by** tests of the core and of histories.

**Cases:** `core/long-log-starves-small-work`, `histories/update-of-200-rows-starves`, `histories/savepoint-rollback-hangs-under-load`

**How it showed.** While small writers kept a node's log over 192 MiB, an update of 200 rows got no answer in 40 s, and held its locks. Nor did `ROLLBACK TO` of one row end.

**Cause.** A transaction of over 128 writes, any undo and the sweeper all waited for the log to be under 192 MiB. Small writers could keep it above that for ever.

**Fix.** Such a wait ends after 25 ms, and the writer then takes its [turn](writers-stop-at-the-log-bound.md) in order with the rest. An undo's first eight leaves need no turn. A larger undo is paced, or it could take the log to its bound.

**Test.** Both of sim `long_logs::small_writers_that_outrun_the_disk_slow_down_and_stop_nobody` and `writers_of_big_values_are_paced_by_their_bytes` time such an update and such a rollback. Without the fix they fail earlier, at the log's bound.

**Cost.** While the log is long, a large transaction makes at most about 5,000 writes or 2.5 MiB a second.
