# The second waiter for a moved row lost it, or took another

**Found by:** testing.

**Cases:** `histories/waiter-loses-a-moved-row`

**How it showed:** With the mover and two waiters on one node, `SELECT ... FOR UPDATE` returned no row, or a different one.

**Cause:** The row was followed through a queued commit that had no timestamp yet. Nothing at the new key then counted as later than that.

**Fix:** A trace first waits for the timestamp of the commit that moved the row. It waits for no other, since a hot row always has a queued commit.

**Test:** `crates/sql/tests/sessions/rechecks/moved_rows.rs`: `the_second_waiter_follows_a_row_that_the_first_moves_on`.

**Cost:** Such a waiter waits for one tick. Not measured.
