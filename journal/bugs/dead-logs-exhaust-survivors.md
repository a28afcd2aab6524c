# Open: many dead logs leave the survivors no memory for large work

**Found by** the tester of the fixes for long logs (`t-log`).

**Cases:** `t-log/dead-logs-exhaust-survivors`

**How it shows.** On nodes of 300 MiB, with a slow disk and a kill every 5 s, 18 dead logs pile up. Updates of 500 rows then get `53200`, as they do at 18f433c. No data is lost.
Nodes also aborted in two runs of three. Since [the fix for small limits](small-ulimit-aborts-node.md), none has in two runs.

**Cause.** By reading: copies and slices of logs may take three eighths of the memory beside the cache, and they count against the third at which large work is refused. Reads in flight are in no budget.

**Tried.** Copies and slices were cut to a quarter, and a node's reads in flight to 16. The case still gave 681 such errors, against 773 and 992. Logs were a third shorter, and the longest wait of `histories/k2-writers-stop-at-the-log-bound` was 3.7 s against 2.8. So it was not kept.

**Not tried.** Leaving the copies out of the limit on work, which needs a smaller budget for them too, or it would turn these errors into aborts.

**Test.** None in the suites. Only the program counts its heap, so the simulator can't show it.
