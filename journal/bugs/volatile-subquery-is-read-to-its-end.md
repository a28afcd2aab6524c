# A search read a locking or volatile subquery to its end

**Found by.** [The attack on subqueries](../attack-on-subqueries.md).

**How it showed.** `SELECT ... WHERE EXISTS (SELECT FROM (SELECT ... FOR UPDATE) j WHERE j.team >= t.id) LIMIT 1` locked every row of the subquery.
Of five rows, PostgreSQL 15 locked one under each of three settings of its planner. With `=` in place of `>=` it locked one or all five, depending on the plan, so there either is right.

**Cause.** `Materialize`, and the array of an `ANY`, read their whole input when its first row is needed.

**Fix.** In a statement that writes nothing, a semi-join without an equality reads such a subquery as a `WITH` query, which runs only as far as its furthest reader. That is done after planning, since no condition moves into a `WITH`.

Still open: `ALL`, an `ANY` that is not a whole condition or whose left side has a subquery or a volatile call, a subquery that reads a `WITH` query, and a search in a statement that writes. These lock and draw more than PostgreSQL.
The first ones need a search with three outcomes. In a write, a subquery that is read late meets the statement's own changes, which decides which rows a batch takes.

**Test.** sql `scripts::query_rescans` and `rechecks::subqueries::a_search_that_cannot_be_hashed_locks_no_row_beyond_its_match`. For what is open, `a_comparison_with_all_locks_no_row_beyond_the_one_that_decides` is expected to fail.

**Cost.** None.
