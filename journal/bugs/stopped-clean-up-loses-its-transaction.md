# A `RELEASE`, `CLOSE` or `DEALLOCATE` that met a timeout lost its transaction

**Found by:** the fix of [an earlier bug](timeout-lost-under-savepoint.md), which left it open.

**Cases:** None.

**How it showed:** While storage was silent, such a statement got `57014`, and so did every later `ROLLBACK TO` and `COMMIT`.

**Cause:** `CLOSE` and `DEALLOCATE` began like any statement, by reading the catalog, so their replies waited for storage. All three also waited for the replies of the statements before them, and took the blame if that wait was stopped.

**Fix:** In a block they read nothing, and look at no cancel or deadline. An error that takes the place of earlier replies counts as that earlier statement's, so a savepoint can take it back.

**Test:** sql `interruptions::clean_ups_need_no_storage_and_so_meet_no_timeout` and `a_statement_that_is_stopped_while_a_clean_up_follows_it_fails_alone`.

**Cost:** None.
