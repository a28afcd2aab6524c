# `NULLIF` lost the array of a domain

**Found by:** the tester of plans and values.

**Cases:** `plans/nullif-loses-an-arrays-domain.sql`

**How it showed:** `coalesce(nullif(terms, '{}'), '{30}')` gave 30 seconds for 30 days, and an update stored zero. A price was neither rounded nor checked.

**Cause:** `null_if` gave its result the base type. `unify` also looked only at its first typed branch, so an `int[]` before an array of prices hid their domain.

**Fix:** `NULLIF` keeps the array of a domain. `unify` takes the first branch that has the common type, which is where PostgreSQL's choice ends. Stored text gets the same results, [also for its intervals](upgrade-zeroes-a-recorded-interval.md). Both changes belong to level 4's `Revision`, so no unique index takes a value twice during the roll, and indexes, checks and generated values are checked after it.

**Test:** sql `scripts::domains_in_branches`, and `rolls::revised_branches::a_branch_that_now_has_a_domain_gives_no_value_two_keys`.

**Cost:** A view's column that is such a `NULLIF` now has the domain. During the roll, a new node can't write to a table whose unique index has one.
