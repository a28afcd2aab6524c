# Kept plans and definitions could abort a node

**Found by:** the tester of `strain`.

**Cases:** `strain/cached-plans-abort-node`, `strain/prepared-statements-abort-node`, `strain/dropped-tables-stay-in-memory`

**How it showed:** A node ran out of memory, with no `53200` first, after thousands of distinct queries on a wide table, or after 1,350 wide tables had been made and dropped.

**Cause:** `PlanCache`, `Bodies` and a session's prepared statements are bounded by their texts, though a short text can have a plan of 400 kB. `Definitions` counts entries, and keeps a dropped table until somebody looks it up.

**Fix:** Plans and definitions are weighed by the allocator. All caches share one budget, and are emptied when that is spent or before work is refused. A session's statements, cursors, savepoints and settings count in bytes, and get `53200` on a full node.

The new test found one more abort: each clean-up of wide temporary tables made its own list of all tables. They now share one, which is [not enough](clean-up-of-wide-tables-aborts-a-node.md). A list that doesn't fit is refused, which leaves [the catalog locked](large-functions-lock-out-the-catalog.md) on that node.

**Test:** `tests/clients/test_budgets.py`. Each kind but the settings was seen to fail without the fix. The sessions' tests were also run once with the caches emptied at every use, which changed no answer.

**Cost:** A node whose plans and definitions pass the caches' budget plans again, and its sessions no longer share the plans that they had. On a node of 256 MiB under DDL, a tester's 40 sessions with 100 prepared joins each got `53200` where they had not before.
