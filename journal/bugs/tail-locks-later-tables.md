# A waiting pipeline held the tables of its later statements

**Found by:** testing.

**Cases:** `waits/pipeline-locks-its-last-table-first`, `waits/migration-fails-beside-pipelines`

**How it showed:** All payments locked an account and then the journal, and yet DDL on the journal got `40P01`.

**Cause:** A tail checked all its plans before its first row, and kept those table locks through its wait. So did a guest that had to plan its statements.

**Fix:** Both give the locks back at once. A later statement can then gain a trigger or a foreign key during a wait, so one whose plan may read ends the tail, which is run again with locks.

**Test:** `crates/sql/tests/sessions/additions/waits.rs`: `a_waiting_tail_holds_no_lock_on_a_later_statements_table`, `nor_does_a_waiting_errand_that_its_home_had_to_plan` and `a_trigger_that_comes_during_a_tails_wait_runs_under_the_earlier_rows_locks`.

**Cost:** A tail takes its weak table locks twice, which sends no message.
