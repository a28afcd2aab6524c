# `baton check` missed values beyond their domain's modifier

**Found by:** the fix of [parameters that were not rounded](parameter-misses-its-domain.md).

**Cases:** None.

**How it showed:** A column of cents that held `1.239` was called sound.

**Cause:** Nothing looked at such values.

**Fix:** It reads each table that has a column of such a domain or of a composite type, and names the rows that fitting would change or refuse.

**Test:** sql `rolls::the_check_names_values_that_exceed_their_domain`.

**Cost:** One more reading of those tables.
