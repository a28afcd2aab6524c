# A row was left unwritable by additions that could not be folded

**Found by:** testing.

**Cases:** `hot-rows/folds-outgrow-their-cell`

**How it showed:** After a crowd had set many different columns and committed out of order, every write of the row got `54000`.

**Cause:** A winner is longer than a short setting. The newest additions were folded first, so each left winners against the rest, and the cell outgrew its limit at every try.

**Fix:** The oldest are folded first, which also frees a cell that is stuck already. An addition is admitted only if there is room for the winners of all pending settings.

**Test:** `crates/sql/tests/sessions/additions/rules.rs`: `a_cell_full_of_settings_is_folded_whatever_the_order_of_their_commits` and `so_is_one_that_was_stored_with_no_room_for_their_winners`.

**Cost:** Fewer additions that set columns can be open on one row.
