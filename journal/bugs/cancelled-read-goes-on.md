# A cancelled read went on at its home

**Found by:** the audit of 0.9.0.

**Cases:** `cancelled-read-goes-on`

**How it showed:** A client cancelled a long `SELECT` just as it was forwarded to a busy host, and got `57014`. The guest ran on for 60 s with its table lock, and was in no listing, since its session had gone on.

**Cause:** A cancel looked in the home's inbox and among its connections. An errand was in neither while it waited for its worker's turn. An origin repeats its cancel only if the errand may write.

**Fix:** The inbox keeps an errand's number until a connection shows it, and passes on a cancel that came meanwhile.

**Test:** transactions `errands::a_cancel_reaches_an_errand_between_the_inbox_and_its_guest`, which failed without the fix.

`pg_locks` also lacked such a guest's locks for as long as the cancel took to reach it, since its row gave way to its session's. It now keeps a row of its own there, as `a_guest_whose_session_has_gone_on_keeps_a_row_of_its_own` in `crates/sql/src/environment/sessions.rs` shows.
