# A dump put definitions on the wrong side of their keys

**Found by:** testing.

**Cases:** `restores/dump-loses-an-upserting-function`, `upkeep/dump-empties-a-view-that-says-group`

**How it showed:** A `BEGIN ATOMIC` function with an upsert, or that groups by a primary key, did not load. A view with a column `group_id` was a dummy while the data loaded, so a check that read it refused its rows.

**Cause:** `pg_depend` listed no key for a routine, and for a view every key if its text had the letters "group".

**Fix:** The binder notes the keys that a view, a body or a policy relies on. With `check_function_bodies` off, as in a dump, a body looks for the index of `ON CONFLICT (...)` only when it runs.

**Test:** `a_definition_depends_on_just_the_keys_that_it_needs` in `crates/sql/tests/sessions/remade_definitions.rs`.

**Cost:** Reading `pg_depend` binds those texts that have the letters "group" or "constraint".
