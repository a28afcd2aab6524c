# Huge functions lock everybody out of the catalog

**Found by:** the tester of `strain`.

**Cases:** `strain/large-functions-lock-out-the-catalog`

**How it showed:** After one role had made 50 functions of 7 MB, every drop and every query of `pg_class` got `53200`, also after a restart.

**Cause:** Read: `Access::list` holds the bodies of all routines.

**Fix:** Open. List routines without their bodies, and read a body only to run or show it.

**Test:** Its cases, in `tests/cases`.
