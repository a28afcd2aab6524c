# A pipeline's additions were made again after a later commit, yet it missed a new row

**Found by:** a search for the mistake of [a handed-back errand](second-run-misses-a-row-it-saw.md) elsewhere, and testing. It is in no release.

**Cases:** `repairs/tail-is-overtaken-after-a-lost-row`

**How it showed:** A pipeline added 100 to a tally, and waited for invoice 7, which was replaced. A third transaction then copied the new invoice's value into the tally. The pipeline's 100 landed on top of that, though its update of the invoice found nothing. No order of the statements gives both. In another form, a second pipeline added to the same tally, and inserted the invoice and one more row. The first found only that row.

**Cause:** The update of the invoice went by its [mark](waiting-addition-pays-another-row.md), and so counted as earlier than the new row. That holds only while the pipeline keeps others from its earlier rows. A second run lets go of those, and additions never keep other additions out.

**Fix:** If the last update loses its row during a wait, it answers at once, and the additions stay. If another update follows, the tail is run again under locks. In that run, an update behind the first gets `40001` if a new row has its mark's key.

**Test:** sessions `errands_after_waits::a_tail_that_has_lost_its_row_*`.

**Cost:** That `40001`, where PostgreSQL answers `UPDATE 0`. It takes a key that passes to another row during the wait. The proxied comparison of forms accepts it there.
