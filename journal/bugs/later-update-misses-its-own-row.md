# After a decline, an update missed the row that its transaction had inserted

**Found by:** testing. It came with [another fix](declined-errand-pays-another-row.md), and is in no release.

**Cases:** `repairs/later-update-misses-its-own-row`

**How it showed:** A forwarded call waited for an account that was losing its number, and was handed back. It then opened an account with that number and credited it. The update found no row, and the call committed.

**Cause:** A statement took its place, and its mark, only when it came to a row. In the second run the statement that had waited found none, so its mark went to a later one.

**Fix:** A statement takes its place before it searches, and a mark lapses once its place has passed. No mark hides a row that the transaction has written itself.

Places are counted, so a routine that takes another branch in its second run can still shift them. A mark may then lapse unused, as if the request had arrived later. Or it may go to a later statement. That missed another transaction's new row at that key until 3bb1df64, since when an errand's mark can only fail a second run with `40001`. The first routine of `a_second_run_that_has_seen_the_new_row_does_not_miss_it` takes such a branch.

**Test:** `crates/sql/tests/sessions/errands_after_waits.rs`: `a_later_statement_sees_the_row_that_has_got_the_key`.

**Cost:** A second run reads one more leaf if a unique key has passed to another row.
