# A dump made a default before the relation in its `regclass[]`

**Found by:** tests of the operator's tools.

**Cases:** `dump-orders-regclass-array-too-early`, whose script was lost.

**How it showed:** A default or a view with `'{orders}'::regclass[]` could come before `orders`, and fail to load. `orders` could also be
dropped under it.

**Cause:** `StoredSql::objects` did not look into arrays, so `pg_depend` had no row.

**Fix:** It does now.

**Test:** `a_definition_depends_on_each_relation_in_an_array_of_regclass` in `crates/sql/tests/sessions/shown_definitions.rs`.

**Cost:** None known. Speed was not measured.
