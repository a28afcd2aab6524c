# Long lists and deep calls held their worker

**Found by:** testing.

**Cases:** `strain/long-lists-in-code-evict-node`, `strain/runaway-trigger-holds-its-row`

**How it showed:** Tens of thousands of `SET` clauses, domain checks, aliases or partition values got a node evicted. A trigger that updated its own row held it for 11 s before its `54001`.
Trying the grammar's other lists found the same in `INTO` targets, handlers and their conditions, a role's options, and inserts into a partition with many values.

**Cause:** Loops searched lists, and neither yielded nor told the meter. Those that did yield never looked for a timeout. In a deep recursion, the way down through all calls
took more than a fair turn, so each further step ended its turn and paid again.

**Fix:** Loops that can wait call `Environment::pace`, which yields and reports a cancellation. Those that can't are metered. Checks' names and partitions' values are found by order.
A routine may have no more settings than a session. A turn's fair length counts from where it resumes, and grows with the cost of getting there.

**Test:** `sessions/long_lists.rs`, and the unit tests of `exec/turn.rs`. `baton-compare scale` lengthens every list of the syntax tree, and `tests/tidy.rs` fails if one is missing.

**Cost:** A deep recursion's turns may be 50 ms longer. A partition's values are still searched one by one for each row.
