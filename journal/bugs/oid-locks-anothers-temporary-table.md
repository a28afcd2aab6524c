# Any role could lock another session's temporary table

**Found by.** Testing.

**Cases.** `roles/parameter-locks-others-temporary-table`

**How it showed.** A parameter with that table's row type took `ACCESS EXCLUSIVE` on it, and `nextval` of an OID queued for the same.

**Cause.** Every lock on another's temporary object is the strongest, and these came before any check.

**Fix.** An OID that a client gives is refused before it is locked, if it is temporary and not the session's own.

**Test.** sql `rights::nobody_locks_anothers_temporary_object_by_its_oid`.

**Cost.** None.
