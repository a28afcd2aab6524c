# A deadlock through `baton_outcome` was never found

**Found by** tests of histories, as a lead from reading.

**Cases:** none.

**How it showed.** A transaction held a row, and asked about another role's transaction, which waited for that row. Both waited for ever.

**Cause.** Such a question waits for the transaction's end, and the search for deadlocks did not know of that wait.

**Fix.** It is a wait in that search like any other, so one of the two gets `40P01`. `lock_timeout` still does not apply to it.

**Test.** transactions `row_locks::a_deadlock_through_a_question_about_another_users_transaction_is_found`, whose first form timed out without the fix.

**Cost.** A message between nodes changed.

A reading of this fix showed that the search could open a link to a life that does not exist, for an ID from the future. The question now waits for that life first. Its test is `such_a_question_about_an_id_from_the_future_opens_no_link`.
