# `baton check` misses shifted functions beside a generated column

**Found by:** tests of the operator's tools.

**Cases:** `check-misses-shifted-functions`

**How it showed:** In a database that 0.7.0 had upgraded from 0.6.0, a stored `lower(text)` read as `json_object_agg`. The check called it sound, since the table had a generated column.

**Cause:** `is_untranslated` trusted a mark that regenerating set on all of a table's columns, under 0.7.0 and 0.8.0.

**Fix:** Regenerating marks only generated columns. A column that this release makes, translates or retypes gets a mark of its own, `Semantics::VOUCHED`. In a database that 0.5 or 0.6 has served, the check names each `regproc` or `regprocedure` column that lacks it and stands beside a generated one.

Nothing can correct the values: the same number is right if it was stored after the upgrade to 0.7.0, and a row doesn't say when it was. A database that went from 0.4 or earlier straight to 0.7.0 kept no sign of its age, so its tables look like those that 0.7.0 made.

**Test:** cli `built_ins::the_check_names_the_columns_that_were_served_untranslated`, on a backup that the real 0.6.0 and 0.7.0 made.

**Cost:** In such an old database, a sound column that 0.7 or 0.8 made or translated is named too, until its type is set again.
