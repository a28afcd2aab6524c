# Two pipelines behind one row miss each other's new rows

**Found by:** the tester of additions.

**How it showed:** Two pipelines added to one row. Each then inserted a row, and updated the other's. Both got `UPDATE 0` and committed, which no order explains.

**Cause:** An update that finds no row has read something, and the addition before it kept nobody out. A failed condition did the same, until a conditional update
was made to end the tail for earlier ones (`session/tail.rs`).

**Fix:** Such an update locks the rows that its transaction has added to, and looks again. If two pipelines do so at once, one gets [a needless `40P01`](additions-deadlock.md), even if the rows never existed.

**Test:** sessions `additions::meetings::an_update_keeps_two_pipelines_from_missing_each_others_new_rows`.
