# A dump called an overload that was added later

**Found by:** testing.

**Cases:** `restores/dump-calls-a-later-overload`, `suspects/dump-calls-an-overload-elsewhere`

**How it showed:** The dump loaded with no error, and a generated fee went from 20.00 to 0.20. Every kind of stored SQL changed alike.

**Cause:** Only the function's name was spelled. Most expressions of tables, and all those of domains, parameters and triggers, were spelled without the binder's notes.

**Fix:** All stored SQL now takes one path, with notes. Where a name is overloaded, each converted argument gets a cast, and spread arguments become `VARIADIC ARRAY[...]`. A built-in function gets its schema if a user's of that name is in the search path. A cast that is written as a call becomes a `CAST`. The call is then resolved afresh among the overloads.

If it would still mean another, as `f(anyelement)` does beside a later `f(int)`, no SQL can say it. Showing it gives `0A000`, so the dump fails until one of the two is renamed. The rest of the text is not bound afresh.

**Test:** `a_later_overload_takes_no_call` and `a_call_that_no_text_can_make_is_not_shown_as_another` in `crates/sql/tests/sessions/remade_definitions.rs`.

**Cost:** Each default, check and index expression that is shown is now bound first.
