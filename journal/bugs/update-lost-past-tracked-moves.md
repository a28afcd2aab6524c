# An update was lost past the limit on tracked moves

**Found by:** testing.

**Cases:** `races/update-lost-past-tracked-moves`

**How it showed:** After 80,000 keys were shifted twice, a waiting update of one row reported none.

**Cause:** An untracked row left its second key behind, and its neighbour had that key by the commit.

**Fix:** Once `Moves` is full, a move leaves no address, and whoever traces it gets `40001`.

**Test:** `crates/sql/tests/sessions/rechecks/moved_rows.rs`: `a_row_that_was_moved_past_the_limit_on_tracking_gives_a_retryable_error`.

**Cost:** Past about 50,000 moves, a waiter gets `40001` even if its row moved only once.
