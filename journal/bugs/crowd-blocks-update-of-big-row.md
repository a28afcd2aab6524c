# The sharers that filled a cell deadlocked when they updated its big row

**Found by:** tests of histories.

**Cases:** `crowd-blocks-update-of-big-row`

**How it showed:** 420 transactions held a row of 5 KB `FOR KEY SHARE`, and then each appended 300 bytes to it. 120 got `40P01`.

**Cause:** [A crowd leaves room](full-cell-deadlocks-its-holders.md) for pointers to overflow. A recipe is larger, and can't be moved out of its cell.

**Fix:** In a crowded cell a big value is stored whole (`row/fit.rs`).

**Test:** transactions `full_cells::sharers_that_fill_a_cell_can_each_change_a_part_of_its_big_row`.

**Cost:** While over 200 transactions share a big row's lock, each update of it writes all of its value.
