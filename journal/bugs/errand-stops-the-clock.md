# `statement_timestamp()` stood still in an errand

**Found by.** Testing.

**Cases.** `clients/errand-stops-the-clock`

**How it showed.** Every statement of an errand had the time of the first, even after a wait for a row.

**Cause.** The guest set the time once, from the order.

**Fix.** Each later statement adds the time since the errand arrived.

**Test.** sql `errands::the_clock_moves_on_between_an_errands_statements`.

**Cost.** None.
