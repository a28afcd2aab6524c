# `baton check` doesn't wait for the checks that `baton finalize` starts

**Found by:** the tester of the operator's tools.

**Cases:** `check-passes-finalizes-checks`

**How it showed:** Right after `baton finalize`, `baton check` said that an index disagreed with its table, while `baton_tables_to_upgrade` was 0. Seconds later the database was sound.

**Cause:** Only read. `Engine::await_upgrade` and `tables_to_upgrade` know of the due tables, but not of `check_code`.

**Fix:** Open. Simply waiting for `has_checked_code` could hang on a damaged table.

**Test:** None.

**Cost:** None yet.
