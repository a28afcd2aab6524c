# `ALTER TABLE` finished each change before it began the next

**Found by:** tests of values and of one session's SQL.

**Cases:** `values/wrong_added_columns_filled_in_turn.sql`, `sql/refused_two_retypes_at_once.sql`,
`values/refused_column_constraint_before_later_action.sql`

**How it showed:** A new column with `currval` got the last row's value in every row. Two changes of type failed on a check or a
foreign key between them. A `USING` could not read a column that the statement dropped, nor a new column's constraint use a later
column or key.

**Cause:** Each change of type and each new column had a rewrite and a verification of its own.

**Fix:** Every `USING` is bound first, the rows are rewritten once (`ddl/refill.rs`), and constraints come afterwards in PostgreSQL's
order. One shape gets `0A000`: a `USING` that reads a dropped column, in a statement that also drops the primary key.

**Test:** `crates/sql/tests/scripts/alter_together.sql`, and `a_column_that_a_dropped_key_has_rewritten_away_is_not_read_as_null` in
`crates/sql/tests/sessions/migrations.rs`.

**Cost:** None known. Speed was not measured.
