# A row that folds had lengthened went to overflow under its additions

**Found by:** the simulator, in three of the first few dozen fresh seeds of `--workload reservable` once additions could set columns.

**How it showed:** Reads and updates of the row gave `XX001`.

**Cause:** A fold can make a row longer than a cell usually holds. The next write then moved it to overflow, even a foreign key's `KEY SHARE` lock, which waits for no addition.

**Fix:** The newest version stays in the cell while that has additions (`row/fit.rs`).

**Test:** sessions `additions::reservable::a_row_on_the_verge_of_overflow_keeps_its_additions`.
