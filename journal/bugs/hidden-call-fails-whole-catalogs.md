# One call that could not be shown failed whole catalogs

**Found by:** tests of the fix for [a later overload](dump-calls-a-later-overload.md), before its release.

**How it showed:** A default called `f()`, and `f(n int = 0)` was added. Listing a schema's column names in `information_schema.columns`, or the primary keys in `pg_constraint`, then gave `0A000`.

**Cause:** Spelling the call failed, and a catalog spells all its rows and columns whatever the query reads.

**Fix:** Only the `pg_get_` functions refuse, and a dump gets all its text from those. A `pg_node_tree` names the hidden routine in place of the text, so that `pg_get_expr` can refuse. The other columns show the call.

**Test:** `such_a_call_fails_only_the_functions_that_would_show_it` in `crates/sql/tests/sessions/remade_definitions.rs`.

**Cost:** `pg_type` spells a domain's default twice.
