# `RESET ALL` fails in a database with the locale `C`

**Found by:** tests of upgrades.

**Cases:** `upgrades/upgraded-database-cannot-reset`.

**How it shows:** In every upgraded database, `RESET ALL` got `55P02` and `DISCARD ALL` closed the connection.

**Cause:** `lc_ctype` differed from its default there, so the reset tried to set it.

**Fix:** A reset passes over every setting that is read-only.

**Tests:** sessions `settings::a_session_is_reset_in_a_database_of_any_locale`.

**Cost:** None.
