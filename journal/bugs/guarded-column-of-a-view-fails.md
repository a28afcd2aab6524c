# A view's column is computed for rows that the query keeps from it

**Found by.** The tester of `reports`.

**Cases.** `reports/refused_guarded_column_of_a_view.sql`

**How it showed.** A query that guards `total / quantity` by a `CASE`, a `FILTER` or a join gets `22012` if the division is in a view or a subquery.

**Cause.** A merged subquery's columns are computed for each of its rows, below joins and guards.

**Fix.** A pass of the planner writes such a column out where it is read, also from a `WITH` query that is read once.

A column is still computed for each row of its subquery if it is nested over 100 deep, if a subquery or a `LATERAL` reads it, or if an outer join may null it and it is not strict. So it is for [most conditions on a view that has a join or a subquery](condition-passes-a-views-guard.md). One statement grows by at most 20,000 parts.

**Test.** sql `scripts::query_computed_columns`, whose answers are PostgreSQL's, and `plans::a_guard_spares_a_computed_column_that_is_long_or_has_a_subquery`.
`open_differences::a_guard_spares_a_computed_column_that_a_subquery_reads` is expected to fail.

**Cost.** As in PostgreSQL, a column that is used twice, or above a join that multiplies its rows, is computed each time.
