# An update that returned the old balance locked every account

**Found by:** the older checks.

**Cases:** `known/update-locks-every-account`

**How it showed:** `UPDATE account n ... FROM (SELECT * FROM account FOR UPDATE) o WHERE o.id = n.id AND n.id = 1` locked all 1,000 rows.
PostgreSQL locks one.

**Cause:** Only a condition that was written on the locking subquery moved into it.

**Fix:** `narrowing_locks` in the planner follows chains of equalities to a fixed value, in inner and left joins, and gives the subquery
what follows.

**Test:** `so_does_one_that_follows_from_equalities` in `crates/sql/tests/sessions/rechecks.rs`.

**Cost:** None known. Speed was not measured.
