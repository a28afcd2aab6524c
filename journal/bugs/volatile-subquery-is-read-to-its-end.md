# A search read a locking or volatile subquery to its end

**Found by.** [The attack on subqueries](../attack-on-subqueries.md).

**How it showed.** `SELECT ... WHERE EXISTS (SELECT FROM (SELECT ... FOR UPDATE) j WHERE j.team >= t.id) LIMIT 1` locked every row of the subquery.
Of five rows, PostgreSQL 15 locked one under each of three settings of its planner. With `=` in place of `>=` it locked one or all five, depending on the plan, so there either is right.

**Cause.** `Materialize`, and the array of an `ANY`, read their whole input when its first row is needed.

**Fix.** Wherever PostgreSQL can't hash, a search reads such a subquery row by row and stops at the one that decides. That covers `EXISTS`, `ANY`, `ALL` and a correlated `IN`, in any place and in writes too. The input stays suspended for the next outer row.
An earlier fix moved the subquery into a `WITH`, which the select list and `RETURNING` can't see.

Two shapes were still read to the end, because nothing lasted long enough to keep their input: a subquery that reads a correlated `WITH` query, and one within another searched subquery that runs more than once. A statement and each `WITH` now have one keeper for each level of nesting, and an input goes to the innermost `WITH` that it reads. A volatile `WITH` query whose rows are kept between its starts is read lazily too.

**After a wait,** a row passes if one row of its `EXISTS` matches both its old and its new version. PostgreSQL tries only the match that its plan met first, so it gives the same result when that row comes first in its table. Only a subquery with its own `ORDER BY` rules that order out.
The row that Baton then changes does satisfy the statement's condition, so this stays a listed difference.

**Test.** sql `scripts::query_rescans`, whose answers are PostgreSQL's, `rechecks::subqueries::a_search_that_cannot_be_hashed_locks_no_row_beyond_its_match` and `a_comparison_with_all_locks_no_row_beyond_the_one_that_decides`.

**Cost.** An `ANY` or `ALL` over such a subquery goes through kept rows, which is slower than through an array.
