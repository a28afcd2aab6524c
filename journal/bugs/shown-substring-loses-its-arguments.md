# A shown call of `substring` or `overlay` lost its arguments

**Found by:** tests of the fix for [a later overload](dump-calls-a-later-overload.md).

**How it showed:** Release 0.7 showed a call of a user's `substring(a, 2)` as `"substring"`, so a dump did not load. With that fix, reading `pg_views` ended the session with an internal error. A call of the built-in function beside such an overload was spoiled too.

**Cause:** These two are read by the grammar of special calls, which gave the whole call as the place of its name.

**Fix:** In their plain form, the place is that of the name. A mark that 0.7 stored is cut to the name where it is used.

**Test:** `a_later_overload_takes_no_call` in `crates/sql/tests/sessions/remade_definitions.rs`, and `an_old_mark_of_a_whole_call_stands_for_its_name` in `crates/catalog/src/schema/stored.rs`.

**Cost:** None.
