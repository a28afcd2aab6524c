# Two pipelines behind one row miss each other's new rows

**Found by:** tests of additions.

**How it showed:** Two pipelines added to one row. Each then inserted a row, and updated the other's. Both got `UPDATE 0` and committed, which no order explains.

**Cause:** An update that finds no row has read something, and the addition before it kept nobody out. A failed condition did the same, until a conditional update
was made to end the tail for earlier ones (`session/tail.rs`).

**Fix:** At first such an update locked the rows that its transaction had added to, which gave [a needless `40P01`](additions-deadlock.md). Now the tail is [run again with locks](../reservable.md#running-a-tail-again).

**Test:** sessions `additions::meetings::an_update_keeps_two_pipelines_from_missing_each_others_new_rows`.
