# A procedure's loop read ahead, and could end a writing query's transaction

**Found by.** Testing.

**Cases.** `routines/wrong_procedure_loop_reads_ahead.sql`, `reported/accepted_rollback_in_writing_loop.sql`

**How it showed.** A loop that ended after two payments made ten. Another went on with rows whose claim it had rolled back.

**Cause.** Every loop fetched in batches. Only a loop's outer command was asked whether it writes.

**Fix.** Where the transaction could end, a loop fetches one row for each turn. A write in a `WITH` counts.

**Test.** sql `scripts::code_runs`, and the comparison's `code`.

**Cost.** None.
