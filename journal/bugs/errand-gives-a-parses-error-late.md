# A forwarded pipeline gave a `Parse`'s error at its `Execute`

**Found by:** seed 17 of `shipped_work_means_what_local_work_does`, once the cluster's time had redrawn its workload.

**Cases:** None.

**How it showed:** A pipeline named a table that had been dropped. On one node its `Parse` got `42P01`. Forwarded, it got `ParseComplete` and `BindComplete` first.

**Cause:** An earlier statement of the errand had waited for a row, so its home took any error for a result of that wait, and the origin answered from its stale plan.

**Fix:** An error in a statement's own text makes the home decline, as it does when there was no wait.

**Test:** That seed passed with the fix. It has no story of its own.

**Cost:** None.
