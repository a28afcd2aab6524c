# Changing a type or dropping an index locked every child table

**Found by:** tests of the fixes to rows, locks and definitions.

**Cases:** `retype-locks-the-children`

**How it showed:** Beside plain inserts of children, `ALTER COLUMN ... TYPE` did its whole rewrite and then got `40P01`, though no foreign key used the column. So did `DROP INDEX`, and dropping a key or an indexed column.

**Cause:** Each child was locked `ACCESS EXCLUSIVE` just to read its foreign keys.

**Fix:** They are read with no lock, since the lock on the parent keeps them as they are. Only the tables whose keys are concerned are locked, and before the rewrite.

**Test:** `crates/sql/tests/sessions/rechecks/foreign_keys.rs`: `a_change_that_no_foreign_key_depends_on_leaves_the_children_unlocked`.

**Cost:** None.
