# A view's column is computed for rows that the query keeps from it

**Found by.** The tester of `reports`.

**Cases.** `reports/refused_guarded_column_of_a_view.sql`

**How it showed.** A query that guards `total / quantity` by a `CASE`, a `FILTER` or a join gets `22012` if the division is in a view or a subquery.

**Cause.** A merged subquery's columns are computed for each of its rows, below joins and guards.

**Fix.** Open. Write such a column out where it is read. That must spare volatile columns, those that an outer join may null, and those that a subquery or a re-check reads, and must bound the growth of nested views.

**Test.** Its cases, in `tests/cases`.
