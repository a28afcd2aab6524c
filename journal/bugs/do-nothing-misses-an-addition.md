# `ON CONFLICT DO NOTHING` takes no notice of a pending addition

**Found by:** the tester of additions.

**How it showed:** At repeatable read, it answered `INSERT 0 0` for a row that had been added to since its snapshot. After an ordinary update it gives `40001`.
The snapshot has the row too, so no data is wrong.

**Cause:** An insert that finds a duplicate looks only at the cell's versions (`row/visit.rs`, `lock_and_edit`).

**Fix:** None yet. Above read committed it should wait for the additions and fold them, without waiting for key-share locks.

**Test:** sessions `additions::meetings::do_nothing_fails_on_an_addition_that_is_newer_than_its_snapshot`, which is expected to fail.
