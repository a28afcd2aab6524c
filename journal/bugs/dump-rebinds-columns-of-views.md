# A dump bound a view's names to other columns

**Found by:** tests of values.

**Cases:** `values/dump-rebinds-columns-of-views`

**How it showed:** After a rename, `archive.orders.id = public.orders.id` was dumped as `archive.orders.id = orders.id`. After `DROP
COLUMN`, a join's list of aliases named other columns.

**Cause:** A table that needed an alias got its old name, though another item had that name too. A join's list went on counting the dropped
column.

**Fix:** Such a table gets an alias that nothing else has, and [the binder's notes](dump-changes-views.md) give each name that stands for
it. A join's list is spelled without its dropped columns.

**Test:** `an_alias_captures_no_other_tables_name` and `a_joins_aliases_pass_over_a_dropped_column` in
`crates/sql/tests/sessions/shown_definitions.rs`.

**Cost:** None known. Speed was not measured.
