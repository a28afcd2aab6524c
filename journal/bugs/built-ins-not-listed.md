# `pg_proc`, `pg_operator` and `pg_cast` left out the built-ins

**Found by:** an unmerged branch.

**Cases:** None.

**How it showed:** A query for a function, an operator or a cast that Baton has got no row, and no error.

**Cause:** Only the functions that `pg_type` names were listed.

**Fix:** `system/built_ins.rs` lists them from the registry that the binder uses. The functions that were listed before keep their
OIDs.

**Test:** `crates/sql/tests/scripts/catalog_contents.sql`.

**Cost:** A scan of `pg_proc` has several times as many rows. Not measured.
