# `UNIQUE` beside `LIKE` made no constraint

**Found by:** tests of one session's SQL.

**Cases:** `sql/accepted_duplicates_after_like.sql`

**How it showed:** `CREATE TABLE new (LIKE old INCLUDING ALL, UNIQUE (reference))` stored duplicates if `old` had a plain or a partial
index on that column.

**Cause:** A key was passed over if any index had the same columns.

**Fix:** It is passed over only if it repeats a key that the statement itself declares.

**Test:** `crates/sql/tests/scripts/kept_constraints.sql`.

**Cost:** None known. Speed was not measured.
