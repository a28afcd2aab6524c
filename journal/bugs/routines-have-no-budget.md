# Routines' variables and stacks can abort a node

**Found by:** the tester of `strain`.

**Cases:** `strain/variables-abort-node`, `strain/recursion-stacks-abort-node`

**How it showed:** So did 200 sessions that each filled 150 variables with 60 kB, and six endless recursions on a node of 256 MiB.

**Cause:** Read: no value under 256 KiB is refused, and a routine looks at the heap only after 256 steps. Each worker may also map 32 MiB of stack that nothing counts, and `stacker::grow` panics if that fails.

**Fix:** Open. Have variables and stack segments hold a share of the node's budget.

**Test:** Its cases, in `tests/cases`.
