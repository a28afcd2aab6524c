# `pg_depend` listed no column that a view reads

**Found by:** tests of values.

**Cases:** `values/wrong_views_depend_on_no_column.sql`

**How it showed:** The usual query for the views of a column found none, so a migration would have saved none before `DROP COLUMN ...
CASCADE`.

**Cause:** Every rule's dependency was given for the whole relation.

**Fix:** There is a row for each column that is read, and one for the relation if none is.

**Test:** `crates/sql/tests/scripts/catalog_contents.sql`.

**Cost:** None known. Speed was not measured.
