# `baton check` misses shifted functions beside a generated column

**Found by:** the tester of the operator's tools.

**Cases:** `check-misses-shifted-functions`

**How it showed:** In a database that 0.7.0 had upgraded from 0.6.0, a stored `lower(text)` read as `json_object_agg`. The check called it sound, since the table had a generated column.

**Cause:** Only read. `is_untranslated` trusts a mark that regenerating sets on all of a table's columns, under 0.7.0 too.

**Fix:** Open. A new mark would also name sound tables that were made under 0.7.0.

**Test:** None.

**Cost:** None yet.
