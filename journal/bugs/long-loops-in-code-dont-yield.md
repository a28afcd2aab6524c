# Long lists and deep calls hold their worker

**Found by:** the tester of `strain`.

**Cases:** `strain/long-lists-in-code-evict-node`, `strain/runaway-trigger-holds-its-row`

**How it showed:** Tens of thousands of `SET` clauses, domain checks, aliases or partition values got a node evicted. A trigger that updated its own row held it for 11 s before its `54001`.

**Cause:** Read: `put_setting`, `add_check`, `Program::find` and `bound::compute` search lists within loops that never yield. `Deep::poll` maps its stack segments anew at every poll.

**Fix:** Open. Use sets, pace each loop over a user's list, and keep the segments between polls.

**Test:** Its cases, in `tests/cases`.
