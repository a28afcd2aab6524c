# Two pipelines behind one row miss each other's new rows

**Found by:** the tester of additions.

**How it showed:** Two pipelines added to one row. Each then inserted a row, and updated the other's. Both got `UPDATE 0` and committed, which no order explains.

**Cause:** An update that finds no row has read something, and the addition before it kept nobody out. A failed condition did the same, until a conditional update
was made to end the tail for earlier ones (`session/tail.rs`).

**Fix:** None yet. Locking the added rows and looking again (d1e7177c) gave one of them `40P01`, even if the rows never existed. The pipeline should
[run again with locks](additions-deadlock.md).

**Test:** sessions `additions::meetings::an_update_keeps_two_pipelines_from_missing_each_others_new_rows`, which is expected to fail.
