# An errand ignored a timeout while storage was silent

**Found by.** Testing.

**Cases.** `clients/errand-ignores-timeout`

**How it showed.** A pipeline on a hot row waited until storage was back, on every node but the row's home.

**Cause.** The origin waited for its own round trip to storage even after the home had declined.

**Fix.** It doesn't wait after a decline, and a timeout or a cancel ends the wait after a read.

**Test.** sql `errands::an_errand_times_out_while_storage_is_silent`.

**Cost.** None.
