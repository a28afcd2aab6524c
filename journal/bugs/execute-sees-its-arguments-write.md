# The query of an `EXECUTE` saw what its argument had written

**Found by.** Testing.

**Cases.** `repairs/wrong_execute_sees_its_arguments_write.sql`

**How it showed.** `EXECUTE scan(debit())` selected the balance from after the debit. PostgreSQL selects the one from before.

**Cause.** The [arguments shared a statement](arguments-of-execute-are-computed-apart.md), but the query took another.

**Fix.** The plan takes its locks first, and a query that writes nothing reads at its arguments' statement. It still takes another if it locks rows, or if its plan has become outdated meanwhile.
An `UPDATE` sees what its arguments wrote. PostgreSQL agrees if a PL/pgSQL function wrote the row, but returned no row after the last statement of an SQL function had.

**Test.** sql `borrowed_snapshots::a_select_shares_the_point_of_view_of_its_arguments_and_an_update_does_not`.

**Cost.** SQL's `EXECUTE` checks its plan twice.
