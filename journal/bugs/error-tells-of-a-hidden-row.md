# An error told of a row that a policy hid

**Found by.** Testing.

**Cases.** `suspects/policy-lets-an-error-tell`

**How it showed.** A tenant read another's balance in 26 statements, by whether `branch = 1 / $2` failed beside an `OR`.

**Cause.** A comparison that can fail went below the policies if a trial said that an index would serve it. The real plan could differ, and made it a filter.

**Fix.** Its fixed side is computed before the scan starts. Only conditions that can neither fail nor have an effect go below the policies, whatever the plan.
The trial now decides only which values are worth computing ahead.

**Test.** sql `row_security::no_plan_lets_an_error_tell_of_a_hidden_row`.

**Cost.** Such a scan has one more join above it, and is estimated without its value. A condition on a composite column uses no index under policies.
