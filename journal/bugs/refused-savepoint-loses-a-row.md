# JDBC's autosave lost a row when its savepoint was refused

**Found by:** tests of the clients.

**Cases:** `t-drivers/refused-savepoint-loses-a-row`, `refused-release-commits-silently`, and `t-late/savepoint-refused-at-parse-loses-a-row` from tests of this fix

**How it showed:** While a node's heap was full, a transaction with `autosave=always` committed without an insert that had succeeded. And if the `Parse` of a `RELEASE` was
refused, `COMMIT` said `ROLLBACK` with no error.

**Cause:** The `SAVEPOINT` got `53200`, so the driver's rollback went to the previous one of that name. A statement counted as a clean-up only once it ran.

**Fix:** A refused `SAVEPOINT` loses its block, as [a failed clean-up](stopped-rollback-to-loses-a-payment.md) does. Both count from their `Parse`, and a clean-up also if a limit refuses it.

For a short while, a refused `Parse` right behind a `SAVEPOINT` was taken for that (`t-final/long-statement-is-blamed-on-its-savepoint`), which was never released.

**Test:** sql `endings::a_statement_that_is_refused_is_not_taken_for_the_savepoint_before_it`, `endings::no_rollback_takes_an_older_savepoint_for_one_that_was_refused` and `a_clean_up_or_savepoint_that_is_refused_before_it_runs_fails_the_commit`.

**Cost:** Such a transaction has to be repeated whole.
