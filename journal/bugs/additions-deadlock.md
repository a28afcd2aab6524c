# Pipelines with additions deadlock where PostgreSQL's don't

**Found by:** tests of additions.

**How it showed:** One of two pipelines got `40P01`, though both began by updating the same row.

1. Both added to that row, and later added NULL or `1e30` to it.
2. Both went on to two other rows in opposite orders, with amounts that needed rounding.

**Cause:** An addition keeps no other adder out. If both then fall back on locks, nothing has put them in order.
By reading, the same happens if a later update of each finds no row, since each then locks the row that both have added to.

**Fix:** The pipeline rolls back to where its tail began, and [runs that again with locks](../reservable.md#running-a-tail-again).

**Tests:** sessions `additions::meetings::a_row_that_a_later_update_must_lock_is_locked_at_once`, and
`a_row_that_both_update_first_keeps_two_pipelines_from_a_deadlock`.
