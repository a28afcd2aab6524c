# A move that 0.9.0 began with an edited dump is refused at the cut-over

**Found by:** a tester who tried to break the fixes of `baton follow`.

**Cases:** `follow/older-move-is-refused`

**How it showed:** A `macaddr` column with a default was `text` in the edited dump of a move that 0.9.0 began. The newer `--finish` refused the default, until it got `--accept-schema`. It came with [the comparison of expressions](cut-over-ignores-expressions-and-privileges.md).

**Cause:** `record::upgrade` leaves `accepted` with only the old kinds of difference. That was read in the code, and not proved by a patch.

**Fix:** Open, and not yet tried. Accept differences of expressions on columns whose type's difference was accepted.

**Test:** None that CI runs, since `tests/cases/follow/older-move-is-refused` needs 0.9.0's program in `BATON_090`.
