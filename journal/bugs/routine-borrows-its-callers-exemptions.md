# A routine that is not volatile borrowed its caller's exemptions

**Found by.** Testing.

**Cases.** `routines/wrong_stable_trigger_sees_later_writes.sql`, `routines/cascade-trigger-skews-serializable`

**How it showed.** A stable trigger that read by key saw its own statement's delete. Under a cascade its reads were never certified, so two serializable transactions committed a write skew.

**Cause.** The routine got a clone of its caller's statement. One with no snapshot yet passed for a query's own, which may read a held row at its latest.
That of a foreign key's action was taken to read only what it locks.

**Fix.** `Statement::lend` gives the snapshot and the step, and neither exemption. Above read committed a borrower always reads at the transaction's snapshot.
A skew that was committed is valid data to `baton check`, which can't find it.

**Test.** sql `borrowed_snapshots::a_routine_that_reads_by_key_does_not_see_its_callers_write`, `borrowed_snapshots::what_a_stable_trigger_reads_under_a_cascade_is_certified`, `borrowed_snapshots::a_stable_trigger_under_a_cascade_has_its_transactions_snapshot`.

**Cost.** One tick for a statement by key whose routine reads a row that the transaction holds.
