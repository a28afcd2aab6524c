# A key could take another constraint's name, and was dropped with it

**Found by:** tests of one session's SQL.

**Cases:** `sql/accepted_two_constraints_of_one_name.sql`

**How it showed:** After `ALTER INDEX ... RENAME` or `ADD UNIQUE USING INDEX`, `DROP CONSTRAINT` of a check dropped the key too.

**Cause:** Neither looked at the table's constraints.

**Fix:** Both give `42710`. Where stored definitions have such a pair already, `DROP CONSTRAINT` drops only the check or the foreign
key.

**Test:** `crates/sql/tests/scripts/kept_constraints.sql`, and `a_key_made_from_an_index_takes_no_other_constraints_name` in
`crates/sql/tests/sessions/migrations.rs`.

**Cost:** None known. Speed was not measured.
