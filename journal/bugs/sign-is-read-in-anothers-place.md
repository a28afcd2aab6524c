# `to_number` read a plus for `MI`, and a minus for `PL`

**Found by:** testing, by random texts and templates beside PostgreSQL.

**Cases:** `repairs/wrong_plus_undoes_a_minus`

**How it showed:** `to_number('-12+', '99MI')` was 12, and not -12. That came with the [fix for odd text](odd-text-is-read-otherwise.md), and is in no release. `to_number('12-', '99PL')` was -12 before it too, where PostgreSQL gives 12.

**Cause:** `MI`, `PL` and `SG` each took either sign.

**Fix:** `MI` takes only a minus, and `PL` only a plus.

**Test:** the last lines of `crates/values/tests/cases/odd_text.txt`, which have PostgreSQL's answers.

**Cost:** None.
