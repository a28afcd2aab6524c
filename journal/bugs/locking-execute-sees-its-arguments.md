# An `EXECUTE` that locked rows saw what its arguments wrote

**Found by:** testing, by reading.

**How it showed:** With `SELECT ... WHERE id <= $1 FOR UPDATE` prepared, `EXECUTE up_to(put(3))` gave the row that `put` had inserted.

**Cause:** A query that locks counted as a write, and so took its point of view after its arguments.

**Fix:** Only a statement that changes rows does that.

**Test:** sql `borrowed_snapshots::an_execute_that_locks_rows_does_not_see_what_its_arguments_wrote`.

**Cost:** None.
