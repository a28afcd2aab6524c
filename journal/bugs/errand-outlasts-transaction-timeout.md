# An errand outlasted `transaction_timeout`

**Found by.** Testing.

**Cases.** `sessions/errand-outlasts-transaction-timeout`

**How it showed.** A pipeline that waited for 15 rows committed after 2.9 s, with a limit of 2 s.

**Cause.** The guest got an eighth of the limit anew for each statement, and the origin counted nothing.

**Fix.** The guest has that eighth for the whole errand. A session that takes the pipeline back counts the time.

**Test.** sql `errands::an_errand_has_only_its_share_of_the_transactions_time`.

**Cost.** None.
