# An argument of `EXECUTE` saw what another had written

**Found by.** Testing.

**Cases.** `suspects/wrong_execute_argument_sees_a_write.sql`

**How it showed.** A stable function gave a balance from after an earlier argument's debit.

**Cause.** Each argument was computed with no statement, so each call took its own.

**Fix.** They share one statement.

**Test.** sql `borrowed_snapshots::the_arguments_of_execute_share_a_point_of_view`.

**Cost.** None.
