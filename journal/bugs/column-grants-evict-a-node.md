# Grants on many columns got a node evicted

**Found by:** the tester of rights.

**Cases:** `rights/column-grants-evict-a-node`

**How it showed:** A role granted the 1,600 columns of 80 temporary tables to the predefined roles, and ran `REASSIGN OWNED`. The node left the cluster.

**Cause:** All of a table's grants were one list, which each addition and each test of a column scanned. A change of owner added every item anew.
`REASSIGN OWNED` did so for all tables in one turn.

**Fix:** `Acl` has a list for each column, and every scan counts on the meter. A change of owner finds twins by a map. `REASSIGN OWNED` and
`DROP OWNED` give up their turn between objects.

**Test:** `tables_with_grants_on_all_their_columns_change_their_owner` in `tests/cli/long_jobs/crowds.rs`.

**Cost:** None known. Grants are now stored column by column, in the same message. Their order within a column, which is all that shows, is the same.
