# The cut-over compared no expressions and no privileges

**Found by:** a review of what the manual admits.

**Cases:** none.

**How it showed:** `--finish` succeeded though a check, a default, a policy or a `REVOKE` had reached only one side.

**Cause:** PostgreSQL prints an expression from its tree, and Baton much as it was written, so the texts differ even if the same DDL made them.

**Fix:** Where two texts differ, Baton plans both, and the plans are compared. That takes `BETWEEN`, `IN` and implicit casts for what they are, and runs nothing. Owners, privileges, grantors and memberships are compared as sets, with all superusers as one.
Dropping parentheses and casts from the texts would have missed a change of precedence, and still have tripped over `IN`. It serves only for `RETURN` and `BEGIN ATOMIC` bodies, which can't be planned alone.

**Test:** `test_expressions_and_privileges_are_compared` in `tests/clients/test_follow_exactness.py`.

**After the fix,** a new tester showed that a plan omits schemas, modifiers and much of a subquery (`cut-over-trusts-a-plan`), that the words took `1.05` for a qualified name (`cut-over-misreads-a-number`), that `DEFAULT NULL` was accepted and then hid a later default (`accepted-default-hides-a-later-one`), that an owner's own privileges were passed over (`cut-over-misses-the-owners-revoke`), and that some equal DDL differed (`same-ddl-stops-the-cut-over`). Names in schemas and modifiers are now compared beside the plan, and a query's words too. The tests are `test_only_what_is_the_same_counts_as_the_same` and `test_the_cut_over_notices_what_an_owner_has_given_up`. A change of nothing but parentheses or casts still passes in a `BEGIN ATOMIC` body, and in the parts of a query that a plan omits. So do a cast between integers, a precision on `current_timestamp`, and `NOT VALID` on a domain's check.

**Cost:** Reading a schema takes longer. An operator who keeps clients out by `REVOKE` now needs `--accept-schema`.
