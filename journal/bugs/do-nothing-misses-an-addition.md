# `ON CONFLICT DO NOTHING` takes no notice of a pending addition

**Found by:** tests of additions.

**How it showed:** At repeatable read, it answered `INSERT 0 0` for a row that had been added to since its snapshot. After an ordinary update it gives `40001`.
The snapshot has the row too, so no data is wrong.

**Cause:** An insert that finds a duplicate looks only at the cell's versions (`row/visit.rs`, `lock_and_edit`).

**Fix:** Above read committed, a duplicate is dated by its additions too, whether it was found by the primary key or by another unique index (`date_duplicate`).
One that has committed since the snapshot settles the matter, so the insert waits for open ones only until one commits. It needs no place in the row's queue, and folds nothing.

**Test:** sessions `additions::meetings::do_nothing_fails_on_an_addition_that_is_newer_than_its_snapshot`.
