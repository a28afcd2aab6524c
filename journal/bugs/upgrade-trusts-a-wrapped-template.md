# The upgrade trusts a routine that reads text by a template

**Found by:** tests of the operator's tools.

**Cases:** `upgrade-repeats-a-wrapped-key`, `roll-trusts-a-wrapped-to-date`

**How it showed:** An immutable routine called `to_date` or `to_number`, and 0.7.0 had stored odd text, such as week `2026-00`. Until `baton finalize` an index on it missed rows. Afterwards a generated unique key took a duplicate, and a failing check stayed valid.

**Cause:** This release reads such text as PostgreSQL does, but the upgrade's list of what has changed lacked those functions. It is in no release.

**Fix:** A routine that names one of them, or `to_timestamp`, is affected. None is immutable, so only a routine can bring it into an index. In 24,000 calls of the 661 immutable functions, a test found that only `power` differs between the releases, which the list has.

The list also lacked the intervals that are now refused, such as `'day1'` and `'-:30'`, expressions that cast stored text to `interval`, and literal arrays of intervals with fields. Since 0.9 they are affected at levels 2 and 3, so a database that 0.8.0 passed is checked again.

**Test:** sql `rolls::an_index_that_reads_text_by_a_template_awaits_its_check`, and `revised_keys::a_check_on_an_interval_that_is_now_refused_is_tested`.

**Cost:** No query uses such an index during the roll.
