# Kept plans and definitions could abort a node

**Found by:** testing.

**Cases:** `strain/cached-plans-abort-node`, `strain/prepared-statements-abort-node`, `strain/dropped-tables-stay-in-memory`

**How it showed:** A node ran out of memory, with no `53200` first, after thousands of distinct queries on a wide table, or after 1,350 wide tables had been made and dropped.

**Cause:** `PlanCache`, `Bodies` and a session's prepared statements are bounded by their texts, though a short text can have a plan of 400 kB. `Definitions` counts entries, and keeps a dropped table until somebody looks it up.

**Fix:** Plans and definitions are weighed by the allocator. All caches share one budget, and are emptied when that is spent or before work is refused. A session's statements, cursors, savepoints and settings count in bytes, and get `53200` on a full node.

The new test found one more abort, in [the clean-up of wide temporary tables](clean-up-of-wide-tables-aborts-a-node.md).

**Test:** `tests/clients/test_budgets.py`. Each kind but the settings was seen to fail without the fix. The sessions' tests were also run once with the caches emptied at every use, which changed no answer.

**Cost:** A node whose plans and definitions pass the caches' budget plans again. The refusals also met [plans that were kept needlessly](outdated-plans-fill-a-node.md).
