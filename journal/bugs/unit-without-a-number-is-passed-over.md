# Some malformed intervals are accepted

**Found by:** the tester of `repairs`, by random texts beside PostgreSQL.

**Cases:** `repairs/malformed_interval_is_accepted`

**How it showed:** `'day1'::interval` is one second, where PostgreSQL gives `22007`. Since a [stray colon became punctuation](odd-text-is-read-otherwise.md), so is `':day1'`, which the colon used to get refused.

**Cause:** A unit that follows no number is passed over, as in PostgreSQL 15. But that refuses most words that run into a digit or a point, and `words` in `interval_input.rs` splits them all.

**Fix:** Open. The same rule would refuse `'1day2h'`, which a stored view or default may have. Those need a migration first.

**Test:** `a_unit_that_runs_into_a_number_is_refused` in `crates/values/tests/recorded.rs`, which is expected to fail.
