# Two tables' constraints got the same made-up name

**Found by:** an unmerged branch, and tests of values.

**Cases:** `values/known_n1_foreign_keys_are_mixed.sql`

**How it showed:** After a table was renamed and made again, `information_schema` reported four foreign keys, two of which did not
exist. Its views can be joined only by name.

**Cause:** `unused_name` looked only at the table's own constraints.

**Fix:** A check or a foreign key gets a name that no constraint in the schema has.

**Test:** `crates/sql/tests/scripts/kept_constraints.sql`.

**Cost:** Each made-up name of these reads the list of relations, as `ADD COLUMN` does. Not measured.
