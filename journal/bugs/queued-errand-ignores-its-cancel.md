# A cancel or a timeout misses an errand in its home's queue

**Found by:** tests of crowds.

**Cases:** `crowds/queued-errand-ignores-its-timeout`, `crowds/queued-errand-pays-after-its-cancel`.

**How it shows:** Behind 4,000 waiters for another row, a payment outlasted its timeout or its cancel by 6 s, and then committed.

**Cause:** A cancel reached only errands that had a guest.

**Fix:** An errand stays in the inbox until it has a seat, and a cancel declines it there.

**What is left:** An errand with no timeout still waits its turn, for about 2 ms for each blocked errand before it on its worker. A blocked guest could give up its seat at once, but the seats are what keeps a crowd from a hot row.

**Tests:** sessions `stopped_errands::a_cancel_reaches_an_errand_that_its_home_has_yet_to_begin`.

**Cost:** None.
