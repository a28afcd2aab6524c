# A role could queue for a lock that it had no right to

**Found by:** tests of guards.

**Cases:** `guards/truncate-cascade-queues-without-right`

**How it showed:** `TRUNCATE parent CASCADE` waited for a child that the role had no right to, and the child's readers waited behind
it. `GRANT ... ON ALL TABLES` and `ALTER ROLE other SET` also waited first.

**Cause:** They locked before they checked.

**Fix:** They check before the wait, and again after it.

**Test:** `a_statement_waits_for_no_lock_that_its_role_may_not_take` in `crates/sql/tests/sessions/roles.rs`.

**Cost:** None known. Speed was not measured.
