# Tens of thousands of window calls got `54000`

**Found by:** a test of long lists.

**Cases:** None.

**How it showed:** A statement with 20,000 calls of `lag` ran out of time to bind.

**Cause:** The binder compared each call with all the earlier ones of its window.

**Fix:** It finds the like ones by a hash, as it does for aggregates.

**Test:** sql `metering::a_statement_may_have_tens_of_thousands_of_window_calls`.

**Cost:** None.
