# The follower stops at a check that the table's owner can't run

**Found by:** a tester who tried to break the fixes of `baton follow`.

**Cases:** `owner-cannot-run-its-check`

**How it showed:** A check read a table that the writers may read, but not the owner. `--check` passed, and the follower stopped with `permission denied`. So it does if that table has forced row security.

**Cause:** The follower [runs a table's code as its owner](check-function-becomes-a-superuser.md), where the source ran it as the writer. The stream doesn't say who that was.

**Fix:** On Baton, a replica's session with `baton.run_code_as` passes over the checks of tables and domains that call routines. The source has run them, and they may read tables that the copy has yet to fill. Checks without routines still stop a row that only the target refuses.

It is open on a PostgreSQL target, which can't skip a check. To run it as a role that may write the table would let the owner take any role's rights, by granting it `INSERT`. The error now names the owner and the remedy.

**Test:** `test_a_check_may_read_what_its_tables_owner_may_not` in `tests/clients/test_follow_rights.py`. The next, for the way back, is expected to fail.
