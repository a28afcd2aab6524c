# A view that took apart another view's record changed with the table

**Found by:** earlier work that was never released.

**How it showed:** Under `CREATE VIEW whole AS SELECT t AS r FROM t`, a view of `(r).a` got `42703` once `a` was renamed. A view of `(r).*`
showed a new column's values under a dropped one's name.

**Cause:** A whole row has the columns that its table has now. A change of a table was checked only against the views that name the table,
and only for their columns' types.

**Fix:** The check follows columns of records from view to view, and also counts a `(column).*` over the table's row. `DROP COLUMN` then
gets `2BP01` or cascades, and other changes get `0A000`. `CREATE OR REPLACE VIEW` is checked likewise. Refusing such views would have left
those that exist unguarded.

**Test:** `a_table_keeps_the_fields_that_a_view_takes_from_another_views_record` in `crates/sql/tests/sessions/stored_queries.rs`.

**Cost:** PostgreSQL allows a rename or a new column there.
