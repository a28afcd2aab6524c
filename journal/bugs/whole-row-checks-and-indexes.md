# What read a whole row was dropped, or went stale, when columns changed

**Found by:** tests of values.

**Cases:** `values/accepted_bad_row_after_drop_column.sql`, `values/wrong_whole_row_index_after_new_column.sql`

**How it showed:** `DROP COLUMN` silently dropped `CHECK (form IS NOT NULL)` and a unique index with that predicate. After `ADD
COLUMN`, such an index gave wrong rows, a false `23505` and `XX001`.

**Cause:** `columns_used` listed the columns that the row had at first, and stood for both what an expression names and what it reads.

**Fix:** A drop takes only what names the column. `follow_whole_rows` lists the columns again after each such change, and after `LIKE`,
and the indexes whose lists changed are rebuilt.

**Test:** `crates/sql/tests/scripts/kept_constraints.sql`, and `an_index_of_the_whole_row_follows_columns_that_come_and_go` in
`crates/sql/tests/sessions/migrations.rs`.

**Cost:** Adding or dropping a column rebuilds the table's indexes of the whole row.
