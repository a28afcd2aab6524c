# `NOWAIT` and `SKIP LOCKED` waited in a pipeline

**Found by.** Testing.

**Cases.** `clients/nowait-waits-in-pipeline`

**How it showed.** They waited up to 1 s for the row's holder.

**Cause.** A pipeline gathers all the rows that it will lock, and gives way to their holders.

**Fix.** A statement that must not wait has its blocks fetched, but its rows are not gathered.

**Test.** sql `interruptions::a_pipeline_does_not_wait_for_a_row_that_it_would_skip`.

**Cost.** None.
