# Kept plans and definitions can abort a node

**Found by:** the tester of `strain`.

**Cases:** `strain/cached-plans-abort-node`, `strain/prepared-statements-abort-node`, `strain/dropped-tables-stay-in-memory`

**How it showed:** A node ran out of memory, with no `53200` first, after thousands of distinct queries on a wide table, or after 1,350 wide tables had been made and dropped.

**Cause:** Read: `PlanCache`, `Bodies` and a session's prepared statements are bounded by their texts, though a short text can have a plan of 400 kB. `Definitions` counts entries, and keeps a dropped table until somebody looks it up.

**Fix:** Open. Charge them in bytes to one budget for the node, and empty the caches before any work is refused. More checks for room would only turn the abort into a lasting `53200`.

**Test:** Its cases, in `tests/cases`.
