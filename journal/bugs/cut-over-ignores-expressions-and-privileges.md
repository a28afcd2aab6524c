# The cut-over compared no expressions and no privileges

**Found by:** a review of what the manual admits.

**Cases:** none.

**How it showed:** `--finish` succeeded though a check, a default, a policy or a `REVOKE` had reached only one side.

**Cause:** PostgreSQL prints an expression from its tree, and Baton much as it was written, so the texts differ even if the same DDL made them.

**Fix:** Where two texts differ, Baton plans both, and the plans are compared. That takes `BETWEEN`, `IN` and implicit casts for what they are, and runs nothing. Owners, privileges, grantors and memberships are compared as sets, with all superusers as one.
Dropping parentheses and casts from the texts would have missed a change of precedence, and still have tripped over `IN`. It serves only for `RETURN` and `BEGIN ATOMIC` bodies, which can't be planned alone. A plan doesn't show a cast that changes only a modifier.

**Test:** `test_expressions_and_privileges_are_compared` in `tests/clients/test_follow_exactness.py`.

**Cost:** Reading a schema takes longer. An operator who keeps clients out by `REVOKE` now needs `--accept-schema`.
