# A read that had gone on an errand outlasted its timeout

**Found by.** Tests of histories.

**Cases.** `errand-read-outlasts-its-timeout`

**How it showed.** While storage and a hot row's home were frozen, a read of that row on another node ignored its `statement_timeout` of 1 s
until they woke.

**Cause.** After a cancel or a timeout, the origin waited for the errand's outcome, even if the errand could write nothing.

**Fix.** It tells the home once, and gives such an errand up.

**Test.** `crates/sql/tests/sessions/errands.rs`: `a_read_times_out_while_its_home_cannot_answer`.
