# Under a policy, a guarded look-up failed

**Found by.** Testing. No release had it.

**Cases.** `repairs/refused_guarded_lookup_under_a_policy.sql`

**How it showed.** `WHERE is_account AND id = target::int` got `22P02` for an outer row whose `is_account` was false. So did a guard that was a parameter or a variable.

**Cause.** [An earlier fix](error-tells-of-a-hidden-row.md) computes the value before the scan starts, but left the guard with the scan.

**Fix.** Conditions that don't read the row are tested before the value is computed, as they are without a policy.

**Test.** sql `row_security::a_false_guard_spares_the_value_that_an_index_would_look_for`.

**Cost.** None.
