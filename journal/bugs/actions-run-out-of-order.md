# Foreign keys acted in the wrong order

**Found by:** tests of the fixes to rows, locks and definitions.

**Cases:** `refused_delete_after_new_foreign_key.sql`

**How it showed:** After an unrelated foreign key to the same parent was added or dropped, a cascading `DELETE` got `23503`. With overlapping keys it could leave other rows than PostgreSQL does.

**Cause:** A row's events were queued table by table, in the order of the parent's `referenced_by`, and each change moved a child to the end of that.

**Fix:** They are sorted by the constraint's OID, which is its age.

**Test:** `foreign_key_checks.sql`, from "A parent's constraints act oldest first".

**Cost:** None.
