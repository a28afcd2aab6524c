# A cancelled `FETCH` skipped rows

**Found by.** Tests of the clients and of the fixes to sessions.

**Cases.** `cancelled-fetch-skips-rows`, `cancel-keeps-an-advisory-lock`

**How it showed.** A `FETCH` from a held cursor got `57014` and had moved on, so the client never saw those rows. No release had it.

**Cause.** A commit that stores nothing confirmed its replies, which can't be taken back afterwards, and then reported a cancel.

**Fix.** Such a commit ignores a cancel, which has nothing left to undo.

**Test.** `crates/sql/tests/sessions/interruptions.rs`: `a_cancel_hides_no_rows_that_a_held_cursor_has_passed`.

**Cost.** None.
