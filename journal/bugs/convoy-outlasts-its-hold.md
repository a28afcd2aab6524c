# A convoy of locking pipelines outlasts the hold that caused it

**Found by:** `overload::nor_does_it_among_pipelines_that_lock_their_rows`, which began to fail at 6f1d7a24.

**Cases:** None.

**How it showed:** 2,000 clients on eight nodes lock hot rows in pipelines, and one row is held for 2.5 s. Two seconds after its release, the rate should be over half of what it was. At 900b6778 it was 0.39 and 0.45 of that in two of ten seeds, and 0.59 to 1.40 in the others.

**Cause:** During the hold, pipelines lock their first row and queue for their second. Afterwards the holder of the hottest row stood in a second row's line, behind hundreds that were older and held nothing, and that row's holder in a third's. So the longest lines did not move at all, for seconds, while newcomers refilled them. A head start of a second was only for those that had found a line behind them when they took their row.

**Fix:** A pipeline that holds any row counts as two seconds older in a row's line. [The journal](../convoys.md#holders-go-first) has the trials.

**Test:** That one, with its limit, workload and 30 seeds unchanged. Five of them had failed, with 0.29 to 0.48 of the earlier rate. All now make 0.76 to 1.72 of it.

**Cost:** A waiter that holds nothing can be passed by such pipelines for two seconds more.
