# A lock could overflow the stack on a row with sheets

**Found by:** the simulator's `reservable` workload, before any release had [sheets](../hot-rows-under-overload.md).

**Cases:** None.

**How it showed:** The process aborted.

**Cause:** A transaction had an open addition that set a column, and then locked the row. Others' settings had committed since, and lay in sheets. To fold one leaves a note in the cell, for which there was no room. `clear_additions` took the fold for done, and visited the row again without end.

**Fix:** A fold counts the history as free room, since that can be spilled. If it still changes nothing, the locker asks for a new sheet. If that doesn't help, only its own end can, and it gets `40P01`.

**Test:** transactions `additions::sheets::a_transaction_whose_settings_have_been_overwritten_locks_their_row_or_fails`.
