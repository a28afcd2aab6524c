# A view's column is computed for rows that the query keeps from it

**Found by.** Testing.

**Cases.** `reports/refused_guarded_column_of_a_view.sql`

**How it showed.** A query that guards `total / quantity` by a `CASE`, a `FILTER` or a join gets `22012` if the division is in a view or a subquery.

**Cause.** A merged subquery's columns are computed for each of its rows, below joins and guards.

**Fix.** A pass of the planner writes such a column out where it is read, also from a `WITH` query that is read once.

That pass leaves out [conditions that could move past the view's own guard](condition-passes-a-views-guard.md). So it has a second round once the plan is settled, when nothing moves any more. That round covers those conditions, subqueries and `LATERAL`s, and then drops the columns that nobody reads.

The first round had also broken a shape that 0.7.0 answers: two short columns, one on top of the other, became one long one, past which the planner takes no guard. Such a column now keeps its short form until the second round.

**Open.** A column is still computed for each row of its subquery in these cases, as in 0.7.0:

- It is nested over 100 deep, or the statement has already grown by 20,000 parts.
- A subquery reads it that is volatile, locks rows, or has several uses in the plan. One has those if it has several columns, or lies in a condition that a re-check repeats. Each use would need a copy of the subquery.
- `RETURNING` or a locking query's result has it.
- An outer join may null it, and it is not strict. PostgreSQL computes such a column below the join too.

**Test.** sql `scripts::query_computed_columns`, whose answers are PostgreSQL's, `plans::a_guard_spares_a_computed_column_that_is_long_or_has_a_subquery`, and a scene of `baton-compare answers`.
`open_differences::a_guard_spares_a_computed_column_that_a_subquery_of_two_columns_reads` is expected to fail.

Of 3,596 random queries of these shapes that PostgreSQL answers, 1,141 failed under 0.7.0, 1,067 with one round, and 206 with both. None gave other rows.

**Cost.** As in PostgreSQL, a column is computed each time if it is used twice, above a join that multiplies its rows, or for each row of a subquery.
