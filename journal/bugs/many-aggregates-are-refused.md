# A statement with tens of thousands of aggregates was refused

**Found by** the work on [the meter](statements-hold-their-worker.md).

**Cases:** none.

**How it showed.** `SELECT ARRAY[sum(a + 1), ..., sum(a + 20000)]` got `54000`, by the limit of 1 s on binding.

**Cause.** The binder compared each call with all the earlier ones, to compute equal calls once.

**Fix.** It compares only calls whose constants, columns and parameters have the same hash.

Sort and grouping keys need no fix. PostgreSQL 15 refuses 20,000 different ones too, with `54011`, since a query may have only 1,664.

**Test.** sql `metering::a_statement_may_have_tens_of_thousands_of_aggregates`. The test of the limit itself had used such aggregates, and now uses as many different windows.

**Cost.** A hash of each aggregate's arguments.

**Still open.** Calls of window functions are still compared one by one, so tens of thousands of them get `54000`. PostgreSQL was still at work on 20,000 when a timeout of 15 s ended it.
Sql `metering::a_statement_may_have_tens_of_thousands_of_window_calls` shows it, and is expected to fail.
