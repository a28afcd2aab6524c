# The follower stops at a check that the table's owner can't run

**Found by:** a tester who tried to break the fixes of `baton follow`.

**Cases:** `follow/owner-cannot-run-its-check`

**How it showed:** A check read a table that the writers may read, but not the owner. `--check` passed, and the follower stopped with `permission denied`. So it does if that table has forced row security.

**Cause:** The follower [runs a table's code as its owner](check-function-becomes-a-superuser.md), where the source ran it as the writer. The stream doesn't say who that was. That was read in the code, and not proved by a patch.

**Fix:** Open, and not yet tried. At least name the owner and the remedy in the error.

**Test:** The case, which is expected to fail. It passes with `CONTROL=1`.
