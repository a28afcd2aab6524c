# An interrupted routine fails with the error that it was about to catch

**Found by:** tests of the ledger.

**Cases:** `ledger/caught-error-escapes-its-handler`, `ledger/forwarded-call-loses-its-handler`.

**How it shows:** A timeout, a cancel or an abort by `baton_outcome` gave the client a `23505` or a `P0001` that its routine handles. A forwarded call did so after an eighth of its timeout.

**Cause:** `may_catch` said only no, so the first error went on. A guest then took a raised error for the call's result.

**Fix:** `may_catch` fails with the interruption, which takes the error's place. A guest declines for it.

**Tests:** sessions `handlers::an_interruption_takes_the_place_of_an_error_that_a_handler_would_catch`.

**Cost:** None.
