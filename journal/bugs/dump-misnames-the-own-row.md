# A dump misnamed the row of an expression's own table

**Found by:** testing.

**Cases:** `restores/dump-loses-a-renamed-table`, `restores/dump-opens-a-policy`, `upkeep/dump-leaves-partitions-detached`

**How it showed:** After a rename, a table whose check read its whole row did not load, and a policy showed every tenant's rows. A partition with such a check could not be attached again.

**Cause:** Outside policies, `t.*` kept the table's old name, and `(t).a` kept the column's everywhere. A new name could be that of a subquery's item, or of a column. A partition's check was compared with its parent's as text, which has the table's name.

**Fix:** The binder notes each use of the row, in all kinds of expression. The table gets its schema if an item has its name, and its row gets a `.*` if a column could. Expressions of a partition are compared without those names.

**Test:** `an_expression_follows_its_own_table_and_its_columns`, `no_item_of_a_policys_subquery_takes_the_tables_new_name` and `a_partition_can_be_attached_with_the_check_that_is_shown_for_it` in `crates/sql/tests/sessions/remade_definitions.rs`.

**Under a subscript,** as in `(to_jsonb(t))['x']`, the row was thought to keep its old names. In 0.9.0 it has the new ones, before a dump and after it, as in PostgreSQL 15. `a_row_under_a_subscript_has_the_names_that_a_dump_gives_it` holds it to that.

**Cost:** None known.
