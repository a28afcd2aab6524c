# One damaged file of check-ins passed for a rollback of the root

**Found by.** Tests of the operator's tools.

**Cases.** `upkeep/flipped-check-in-ends-the-database`

**How it showed.** After a crash and one flipped bit in a lone root's newer `check-ins.N`, its block server exited at every start. Only a backup was left.

**Cause.** The two files were written in turn, so the last confirmed record had one copy. Without it the record went back.

**Fix.** A record is written to both files before it is confirmed. A lone root that has neither shows no progress of any folder, in place of its control record's earlier copy, and the servers then judge it by their witnesses alone. The log names a file that can't be read.

**Test.** storage `slices::rollbacks::a_lone_root_whose_check_ins_are_damaged_is_not_taken_for_older`.

**Cost.** A check-in that records a batch waits for two syncs of the root instead of one. Commits don't wait for check-ins.
