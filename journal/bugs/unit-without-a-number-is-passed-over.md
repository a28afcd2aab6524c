# Malformed intervals were accepted

**Found by:** testing, by random texts beside PostgreSQL.

**Cases:** `repairs/malformed_interval_is_accepted`

**How it showed:** `'day1'::interval` was one second, `'2/day'` two days and `'30 ago'` half a minute ago, where PostgreSQL gives `22007`. In the other direction, `'2-'` was refused.

**Cause:** `words` in `interval_input.rs` split the text wherever letters, numbers and punctuation met. PostgreSQL keeps together whatever looks like a date, and then refuses it.

**Fix:** It splits where PostgreSQL does, with one exception. A unit between two numbers needs no space, as in `'1day2h'`, since that has a plain meaning, and a routine's body or a text column from 0.7.0 may rely on it. A view, a default or a check records its literals' values, so it keeps working.

**Test:** `crates/values/tests/cases/odd_text.txt`, which has PostgreSQL's answers. In `recorded.rs`, `a_unit_that_runs_into_a_number_is_refused`, `a_number_that_runs_into_a_slash_is_refused` and `fields_that_run_together_keep_their_meaning`.

Of 25,118 random texts, 347 are still read where PostgreSQL 15 refuses them or gives another value. All but two are of that exception, and in those two PostgreSQL drops the half of `1.5d` behind a clock time. One, `'+0--0'`, is refused only here.

**Cost:** A routine that has such text as `'day1'` or `'2/day'` now gets `22007`. So does loading a dump in which a definition has it.
