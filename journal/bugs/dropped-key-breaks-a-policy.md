# Dropping a primary key broke a policy that grouped by it

**Found by.** A reading of the code, noted in `journal/row-security.md`.

**Cases.** None.

**How it showed.** The key was dropped with no error, and the policy's subquery no longer bound. So every statement that the policy applied to failed.

**Cause.** Only views were bound again when a primary key was dropped.

**Fix.** Policies are too. One that needs the key makes the drop fail with `2BP01`, or goes with it under `CASCADE`.

**Test.** sql `row_security::a_policy_that_groups_by_a_primary_key_depends_on_it`.

**Cost.** None.
