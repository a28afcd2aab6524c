# A small node's upgrade left generated values that had a deferred foreign key

**Found by.** Tests of upgrades.

**Cases.** `upgrade-leaves-values-for-want-of-memory`

**How it showed.** On a node of 256 MiB, 700,000 values stayed out of date for good, with `out of memory` in the log.

**Cause.** Each updated row queued its check for the end of the step, so the memory grew with the table, and [trying again](upgrade-gives-up-at-a-passing-error.md) could not help.

**Fix.** The upgrade makes all constraints immediate.

**Since.** A generated key that a foreign key could refer to, or a foreign key to the same table, still queues an event for each updated row, since a later row may
satisfy it. But that queue now spills to disk. On a node of 256 MiB, the checks of level 4 mended 700,000 such keys of 0.9.0 in 48 s.

**Test.** `tests/cli/memory.rs`: `a_small_node_mends_many_generated_values_that_have_deferred_keys`.

**Cost.** None.
