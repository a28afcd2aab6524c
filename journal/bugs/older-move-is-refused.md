# A move that 0.9.0 began with an edited dump was refused at the cut-over

**Found by:** a tester who tried to break the fixes of `baton follow`.

**Cases:** `follow/older-move-is-refused`

**How it showed:** A `macaddr` column with a default was `text` in the edited dump of a move that 0.9.0 began. The newer `--finish` refused the default, until it got `--accept-schema`. It came with [the comparison of expressions](cut-over-ignores-expressions-and-privileges.md).

**Cause:** `record::upgrade` leaves `accepted` with only the old kinds of difference.

**Fix:** Two expressions count as accepted if they differ only in casts to the two types of a column whose difference was accepted. Any other edit is still listed, since nothing tells it from later DDL on one side.

**Test:** `test_a_default_may_follow_a_type_that_an_older_move_has_accepted` in `tests/clients/test_follow_exactness.py`. The case passes with 0.9.0's program.
