# `baton check` doesn't wait for the checks that `baton finalize` starts

**Found by:** tests of the operator's tools.

**Cases:** `check-passes-finalizes-checks`

**How it showed:** Right after `baton finalize`, `baton check` said that an index disagreed with its table, while `baton_tables_to_upgrade` was 0. Seconds later the database was sound.

**Cause:** `Engine::await_upgrade` and `tables_to_upgrade` knew of the due tables, but not of the checks of a new level.

**Fix:** `baton check` first runs those checks itself, unless they are done. Waiting for the oldest member could hang on a damaged table, whereas one pass of its own always ends. The metric is at least 1 while they are due, unless the node has met damage in them.

**Test:** sql `revised_keys::the_check_and_the_count_of_tables_wait_for_what_a_new_level_starts`.

**Cost:** On another node than the oldest, that pass may read the same tables a second time.
