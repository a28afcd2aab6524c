# A change of a column broke a policy that used whole rows

**Found by:** a comparison of 14 policies under 9 changes with PostgreSQL 15.

**Cases:** None.

**How it showed:** After a column was added, dropped, renamed or given another type, every statement under the policy got an error of class `42`.

**Cause:** A policy records the columns that it names, but not those that it reaches through a whole row. Only views were bound again after such a change.

**Fix:** Policies are too. A drop gets `2BP01`, or takes the policy with it under `CASCADE`. The other changes get `0A000`, as under a view.

**Test:** sql `row_security::no_change_of_a_column_breaks_a_policy_that_uses_whole_rows`.

**Cost:** A change of a column binds the policies that use its table. PostgreSQL allows some of the changes that are refused.
