# A table and an enum could get one name

**Found by:** leads from tests of races and of values.

**Cases:** None.

**How it showed:** If they were created at the same time, or the table was renamed, both had the name. No dump of that can be loaded.
An enum called `serial` also became an integer, even when named with its schema.

**Cause:** Each looked only for a committed rival, and a rename did not look.

**Fix:** An enum holds the name's key until it commits, and a table or a view looks for an enum once it has that key.

**Test:** `a_table_and_an_enum_never_get_one_name` in `crates/sql/tests/sessions/concurrent_ddl/renames.rs`, and
`crates/sql/tests/scripts/kept_constraints.sql`.

**Cost:** None known. Speed was not measured.
