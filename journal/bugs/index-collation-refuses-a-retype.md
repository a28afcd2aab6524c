# An index's collation held up a change of type

**Found by:** tests of the repairs to SQL, before their release.

**Cases:** `index-collation-refuses-a-retype.sql`

**How it showed:** Once a column had taken the collation of its index, a change to `integer` gave `42804`. A unique index on a `name` with `COLLATE "C"` could not become a key.

**Cause:** An index dropped a collation that was its column's only when it was made, and took a `name`'s for `default`.

**Fix:** It also does so at a change of type, and a `name` has `C`.

**Test:** The end of `crates/sql/tests/scripts/shown_as_declared.sql`.

**Cost:** None.
