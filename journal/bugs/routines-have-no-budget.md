# Routines' variables and stacks could abort a node

**Found by:** testing.

**Cases:** `strain/variables-abort-node`, `strain/recursion-stacks-abort-node`

**How it showed:** A node aborted under 200 sessions that each filled 150 variables with 60 kB, and one of 256 MiB under six endless recursions.

**Cause:** No value under 256 KiB is refused, and a routine looks at the heap only after 256 steps. Each worker may also map 32 MiB of stack that nothing counts, and `stacker::grow` panics if that fails.

**Fix:** On a full heap, each step of a routine checks what its variables hold. A segment of stack counts as heap before it is mapped.

**Test:** `test_nor_does_what_many_routines_hold_at_once`.

**Cost:** Two loads for each step of a routine. Not measured.
