# A `DELETE` needed the right to functions that judge new rows

**Found by.** Testing.

**Cases.** `roles/delete-needs-execute-on-checks`, `routines/refused_delete_needs_checks_function.sql`

**How it showed.** A delete, or an update of other columns, got `42501` for the function of a check, an index or a generated column.

**Cause.** Every write was bound with all of its table's rules.

**Fix.** A delete has no checks or generated columns, and an update needs no right to the values that it keeps. A key that stays as it is, and that the role may not compute, is computed as the table's owner.

**Test.** sql `scripts::code_runs`.

**Cost.** None.
