# A try waited for room among a row's lockers

**Found by:** testing.

**Cases:** `rows/full-cell-makes-a-try-wait`

**How it showed:** With about 400 sharers, `NOWAIT`, `SKIP LOCKED` and a try of an advisory lock waited.

**Cause:** Making the cell fit waited for a holder, whatever the request said.

**Fix:** It declines as it does for a conflicting lock.

**Test:** `crates/sql/tests/sessions/rechecks/turns.rs`: `a_try_does_not_wait_for_room_among_a_rows_lockers`.

**Cost:** Such a try fails although no lock conflicts with it.
