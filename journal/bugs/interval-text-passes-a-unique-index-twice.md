# An odd interval passed a unique index twice, and checks went untested

**Found by:** the tester of the operator's tools.

**Cases:** `keeping/interval-text-passes-a-unique-index-twice`, `keeping/check-with-to-number-stays-valid`

**How it showed:** During the roll from 0.8.0, a new node missed the row with `'1.5-2 hours'` in an index on a routine that casts text to `interval`, and inserted it again. After `baton finalize`, a `CHECK` with `to_number` stayed valid, though a row now failed it.

**Cause:** 0.9.0 splits an interval's text by other rules, but its `Revision` didn't say so for routines, and the input function noted nothing. The revision's words were sought only in routines, and a check that called a volatile one, as routines are by default, was skipped.

**Search:** 231,000 random texts went through the input functions of 36 types in 0.8.0, 0.9.0 and this release. Only intervals differed, and only between the first two. `Interval::was_split_otherwise` marks each text that both took and read differently.

**Fix:** Level 3's revision has intervals in routines and signatures, and the input function notes an odd text until the checks are done. That guards a stopped database of level 2 as it rises. A changed function is sought in expressions and bodies alike. A volatile routine's check is tested if the routine names no table, clock, setting or volatile built-in.

Level 3's checks never run again, so level 4's cover them too. That doesn't hide their indexes during the roll, since 0.9.0 and this release agree on them.

**Test:** sql `rolls::revised_branches::an_interval_that_was_split_otherwise_is_no_key_until_its_index_is_checked`, and cli `revised::checks_that_rows_now_fail_are_not_valid_even_if_release_0_9_passed_over_them`.

**Cost:** After `baton finalize`, the tables that level 3's checks read are read again.
