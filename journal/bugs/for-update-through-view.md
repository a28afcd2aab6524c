# `FOR UPDATE` through a view checked the wrong role's right

**Found by:** tests of guards.

**Cases:** `guards/view_for_update_privileges.sql`

**How it showed:** A role with `UPDATE` on a view was refused, and one with `UPDATE` only on its table locked rows through it.

**Cause:** The locking clause is bound after the view, when the caller's role had been restored.

**Fix:** The binder notes each view with its reader. Each view needs `UPDATE` from its reader, and the table from the last view's
owner.

**Test:** The end of `crates/sql/tests/scripts/privileges.sql`.

**Cost:** None known. Speed was not measured.
