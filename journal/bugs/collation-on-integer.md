# A column of any type took a collation

**Found by:** the list of known issues.

**Cases:** `known/accepted_collation_on_integer.sql`

**How it showed:** `CREATE TABLE f (a int COLLATE "C")` succeeded, where PostgreSQL gives `42804`.

**Cause:** The parser checked the collation's name and dropped it.

**Fix:** It is noted, and checked against the type, in `ALTER COLUMN ... TYPE` too.

**Test:** `crates/sql/tests/scripts/alter_together.sql`.

**Cost:** None known. Speed was not measured.
