# The catalogs took a column's old serial sequence for its identity's

**Found by:** tests of values.

**Cases:** `values/dump-mistakes-old-serial-for-identity`

**How it showed:** `pg_dump` wrote `ADD GENERATED` twice. A load that went on past the error left the column drawing from the old
sequence, which repeated numbers.

**Cause:** `is_identity` held for every sequence that an identity column owns.

**Fix:** It compares with the sequence that the column's default names, and `pg_get_serial_sequence` prefers that one.

**Test:** `crates/sql/tests/scripts/catalog_contents.sql`.

**Cost:** None known. Speed was not measured.
