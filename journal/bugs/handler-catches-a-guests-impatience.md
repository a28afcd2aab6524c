# A handler catches a home's giving up

**Found by:** tests of the ledger.

**Cases:** `ledger/handler-catches-a-guests-impatience`.

**How it shows:** While another client held a hot row, forwarded calls of a function with `WHEN OTHERS` committed as failed, with `55P03`. No `lock_timeout` was set.

**Cause:** A guest leaves a long wait to its origin by failing with a lock timeout. That code counted as the statement's own error, so a handler could have it.

**Fix:** `55P03` has the cause `Trouble`, which no handler in a guest sees. The origin runs the call again, and its handler gets only a real timeout or a refused `NOWAIT`.

**Tests:** sessions `handlers::no_handler_sees_that_a_home_has_given_up_its_wait`.

**Cost:** A forwarded call whose handler catches a refused `NOWAIT` runs twice.
