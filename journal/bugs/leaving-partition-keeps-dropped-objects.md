# A partition that was being detached kept what its parent dropped

**Found by.** Testing.

**Cases.** `schema/dropped-key-cascades-in-leaving-partition`, `suspects/dropped-trigger-fires-in-leaving-partition`

**How it showed.** After an interrupted `DETACH ... CONCURRENTLY`, a dropped foreign key went on deleting that partition's rows, a dropped trigger fired, and a dropped unique index refused rows.

**Cause.** `pass_on` and `pass_on_switches` visited only the partitions that stay.

**Fix.** Drops and switches reach the leaving one too. `baton check` names a copy that an earlier release has left, and `FINALIZE` removes it.

**Test.** sql `leaving_partitions::what_the_parent_drops_or_disables_ends_in_a_leaving_partition`.

**Cost.** Such DDL now locks the leaving partition too.
