# A new column stored values that its type can't hold

**Found by:** tests of one session's SQL.

**Cases:** `sql/wrong_added_column_out_of_range.sql`

**How it showed:** `ADD COLUMN n int DEFAULT nextval('s')` stored 3000000000, which a binary client read as -1294967296.

**Cause:** The rewrite drew from the sequence by a path of its own, without the cast that an `INSERT` adds.

**Fix:** That path is gone. `Expression::default_of` binds the default as an `INSERT` does.

**Test:** `crates/sql/tests/scripts/alter_together.sql`.

**Cost:** Filling a new serial column evaluates an expression for each row. Not measured.
