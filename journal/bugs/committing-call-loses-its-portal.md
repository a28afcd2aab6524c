# A procedure that commits loses its own portal

**Found by.** Tests of the clients.

**Cases.** `drivers/committing-call-loses-its-portal`

**How it showed.** A `CALL` that commits, and was read with a row limit of 1, got `34000` at its second `Execute`. Its work after the `COMMIT` was then rolled back.

**Cause.** The end of a transaction closed all portals, and so the one that was running.

**Fix.** A procedure's `COMMIT` or `ROLLBACK` spares the running portal.

**Test.** sql `portals::the_portal_of_a_call_outlasts_the_transactions_that_its_procedure_ends`.

**Cost.** None.
