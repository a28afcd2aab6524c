# A function's plain `SET` is undone

**Found by:** tests of replies and of suspected faults.

**Cases:** `replies/wrong_function_set_keeps_local_value.sql`, `suspects/wrong_set_in_function_is_undone.sql`.

**How it shows:** A function with a `SET` clause set that setting to the session's own value. The caller's `SET LOCAL` came back, and a row was booked to the wrong tenant.

**Cause:** A plain `SET` was recognized by a changed value.

**Fix:** Each `SET` makes a new text, and is recognized by that text's identity.

**Tests:** sessions `settings::a_plain_set_outlasts_a_routines_clause_whatever_its_value`.

**Cost:** None.
