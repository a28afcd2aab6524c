# The check missed PL/pgSQL's built-ins, and locales

**Found by:** a tester of `baton follow`.

**Cases:** `moves/check-passes-a-body-that-cannot-run`, `moves/other-locale-goes-unmentioned`

**How it showed:** A trigger that called `daterange` passed, and failed every insert after the cut-over. ICU and `LC_CTYPE` went unmentioned.

**Cause:** Making a routine binds no PL/pgSQL. The check read only `datcollate`.

**Fix:** The check finds the words of a body that stand as functions or types and are built into the source, and tries those on the target. It compares the provider, `datctype` and the encoding. Unsupported syntax and operators in PL/pgSQL still show only when they run.

**Test:** `test_the_check_names_what_a_body_would_lack`, `test_another_locale_is_noted` in `tests/clients/test_follow_obstacles.py`.

**Cost:** A routine that is never called can now stand in the way.
