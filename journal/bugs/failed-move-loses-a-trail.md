# A failed change of key lost another row's trail

**Found by:** reading `row/moves.rs`.

**Cases:** None.

**How it showed:** A transaction moved a row, failed to move another onto it under a savepoint, and moved the first again. A waiting update reported no rows.

**Cause:** The failed move took over the entry for that key in `Moves`, and its rollback removed the entry.

**Fix:** A move onto a tracked row, which is bound to fail, is not recorded.

**Test:** `crates/sql/tests/sessions/rechecks/moved_rows.rs`: `a_move_that_failed_under_a_savepoint_loses_no_other_rows_trail`.

**Cost:** None.
