# The sharers that filled a cell deadlocked when they updated its row

**Found by:** reading, as [a lead](leads-rows.md).

**Cases:** None.

**How it showed:** About 400 transactions each held a row `FOR KEY SHARE`, as children of one account do, and then updated it. They got `40P01`, though those locks don't conflict.

**Cause:** The lockers left no room in the cell for a new version, so each writer waited for another holder to end.

**Fix:** A newcomer to a crowded cell leaves 120 bytes free, and a writer moves values to overflow before it waits for anybody (`row/fit.rs`).

**Test:** transactions `row_locks::sharers_that_fill_a_cell_can_each_update_its_row`.

**Cost:** About ten fewer transactions can share a row's lock.
