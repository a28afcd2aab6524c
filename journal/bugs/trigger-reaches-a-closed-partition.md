# A row trigger reached partitions on which its maker had no privilege

**Found by.** Testing.

**Cases.** `roles/trigger-reaches-closed-partition`

**How it showed.** A role with `TRIGGER` only on the parent changed rows that others wrote to a partition.

**Cause.** Only the parent was checked.

**Fix.** Each partition is checked before it is locked.

**Test.** sql `rights::a_row_trigger_takes_the_privilege_on_each_partition`.

**Cost.** None.
