# Some malformed intervals are accepted

**Found by:** the tester of `repairs`, by random texts beside PostgreSQL.

**Cases:** `repairs/malformed_interval_is_accepted`

**How it showed:** `'day1'::interval` was one second, where PostgreSQL gives `22007`. Since a [stray colon became punctuation](odd-text-is-read-otherwise.md), so was `':day1'`, which the colon used to get refused.

**Cause:** A unit that follows no number is passed over, as in PostgreSQL 15. But that refuses most words that run into a digit or a point, and `words` in `interval_input.rs` splits them all.

**Fix:** A word that follows no number now obeys PostgreSQL's rule. A view, a default or a check records its literals' values, so it keeps working.

**Open:** Text such as `'1day2h'` or `'2/day'` is still read, in its plain meaning. A routine's body and a text column are read anew each time, so refusing those would stop what runs under 0.7.0. In the other direction, `'2-'` is refused, which PostgreSQL takes.

**Test:** `crates/values/tests/cases/odd_text.txt`, which has PostgreSQL's answers. In `recorded.rs`, `a_unit_that_runs_into_a_number_is_refused` and `fields_that_run_together_keep_their_meaning`; `a_number_that_runs_into_a_slash_is_refused` is expected to fail.

**Cost:** A routine that has such text as `'day1'` now gets `22007`. So does loading a dump in which a definition has it.
