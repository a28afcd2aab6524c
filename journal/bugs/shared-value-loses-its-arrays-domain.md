# The array of a domain was lost in more places

**Found by:** a tester of the fixes to values and the upgrade.

**Cases:** `shared-value-loses-its-arrays-domain.sql`, `default-of-lag-skips-an-arrays-domain.sql`, `stored-literal-takes-another-branchs-domain.sql`, `upgrade-misses-an-array-of-a-domain`

**How it showed:** With an array of `interval day`, `f() IN ('{30}', '{60}')` took 30 seconds, and so did `BETWEEN`, `CASE` and `NULLIF` of a call or a subquery. The default of `lag` was neither rounded nor checked. A view with `'{30}' IN (terms, plain)` gave another answer than its query. After `baton finalize`, a unique index over `nullif(array_fill(p, ...), ...)` took a key twice.

**Cause:** An operand that is computed once and used twice kept only its base type. `lag` didn't unify its branches. Stored text kept one reading of a literal for each base type. And the upgrade saw an array only in brackets or the word `ARRAY`.

**Fix:** The operand keeps an array's domain, and `lag` unifies such arrays. Both belong to level 4's `Revision`. Stored text keeps each distinct reading, and a replay takes the one that its place gives. The upgrade also suspects the array functions, an array type's own name, and a cast to a row type.

**Test:** sql `scripts::domains_in_branches`, and `rolls::revised_branches::a_branch_that_now_has_a_domain_gives_no_value_two_keys`.

**Cost:** A view or check that an earlier release stored with such a literal keeps its one reading, until it is made again.
