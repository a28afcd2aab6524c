# A sharer under a blanket queued behind those who waited for it

**Found by:** tests of the shortcuts for locks.

**Cases:** `shortcuts/blanket-sharer-loses-its-turn`

**How it showed:** A transaction inserted a child, and then locked its parent `FOR UPDATE` behind another waiter. It got `40P01`, where
PostgreSQL lets it go first.

**Cause:** A share under a blanket is not in the row's cell, which was the only place where a waiter looked for its own locks.

**Fix:** `own_modes` and `may_hold` count the transaction's shares too.

**Test:** `a_sharer_under_a_blanket_goes_ahead_of_those_who_wait_for_it` in `crates/sql/tests/sessions/shared_locks.rs`.

**Cost:** None known. Speed was not measured.
