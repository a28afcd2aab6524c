# A pipeline's additions were made again after a later commit, yet it missed a new row

**Found by:** a search for the mistake of [a handed-back errand](second-run-misses-a-row-it-saw.md) elsewhere. It is in no release.

**How it showed:** A pipeline added 100 to a tally, and waited for invoice 7, which was replaced. A third transaction then copied the new invoice's value into the tally. The pipeline's 100 landed on top of that, though its update of the invoice found nothing. No order of the statements gives both.

**Cause:** Finding no row had the pipeline undo its additions and make them again under locks. That let the third transaction in, while the last update still went by its [mark](waiting-addition-pays-another-row.md).

**Fix:** An update whose row has gone during its wait answers at once, since a second run would give the same answer. The additions stay, and keep everybody who would lock their rows waiting.

**Test:** sessions `errands_after_waits::a_tail_that_has_lost_its_row_follows_no_reader_of_the_new_one`.

**Cost:** None.

**Still open:** A still later update of the same pipeline can have it run again, by finding no row or failing its condition. The mixture is then possible as before. `a_tail_that_has_lost_its_row_and_misses_another_follows_no_reader_of_the_new_one` is expected to fail. A fix must keep the earlier rows from others between the two runs, or else give `40001`.
