# `EXECUTE ... INTO` stopped at the first row

**Found by.** Testing.

**Cases.** `routines/wrong_execute_into_stops_at_one_row.sql`

**How it showed.** `SELECT pay(id) FROM invoice` paid one invoice of four, and `ROW_COUNT` was 1.

**Cause.** It was run as a static `SELECT INTO` is.

**Fix.** It runs its query to the end.

**Test.** sql `scripts::code_runs`, and the comparison's `code`.

**Cost.** It reads the rows that it doesn't keep.
