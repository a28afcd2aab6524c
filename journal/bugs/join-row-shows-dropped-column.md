# A view of a join's whole row kept a dropped column

**Found by:** tests of values.

**Cases:** `values/wrong_view_of_join_shows_dropped_column.sql`

**How it showed:** After `DROP COLUMN note`, a view of `to_jsonb(j)` over an aliased join still showed `"note": null`.

**Cause:** A NULL keeps a dropped column's place for lists of aliases, and the join's whole row took it.

**Fix:** `whole_row_columns` leaves those out.

**Test:** `crates/sql/tests/scripts/kept_constraints.sql`.

**Cost:** None known. Speed was not measured.
