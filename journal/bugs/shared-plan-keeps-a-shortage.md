# A shared plan kept an error that had passed

**Found by.** The planner of the repairs

**Cases.** None.

**How it showed.** After one `53200` while a constant was computed, the same text failed for every session of that worker, with memory free.

**Cause.** An error in planning is kept in the plan, to be raised when it runs. The worker's sessions share plans.

**Fix.** Errors of classes 53, 54 and 57 are returned at once, and no plan is kept.

**Test.** `crates/sql/tests/no_room.rs`: `a_statement_that_found_no_room_works_once_there_is_room`.

**Cost.** Such an error now comes when the statement is prepared.
