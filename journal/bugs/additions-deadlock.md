# Pipelines with additions deadlock where PostgreSQL's don't

**Found by:** the tester of additions.

**How it showed:** One of two pipelines got `40P01`, though both began by updating the same row.

1. Both added to that row, and later added NULL or `1e30` to it.
2. Both went on to two other rows in opposite orders, with amounts that needed rounding.

**Cause:** An addition keeps no other adder out. If both then fall back on locks, nothing has put them in order.
By reading, the same happens if a later update of each finds no row, since each then locks the row that both have added to.

**Fix:** The first is fixed: a pipeline makes no addition to a row that it is known to lock later (`posts/outlook.rs`). The rest is open.
A pipeline that has made an addition and then needs a lock should roll back, and run again with locks alone, as an errand that fails does.
It would have to keep its requests and hold back its replies until its commit. A conditional update could then follow an addition too.

**Tests:** sessions `additions::meetings::a_row_that_a_later_update_must_lock_is_locked_at_once`, and
`a_row_that_both_update_first_keeps_two_pipelines_from_a_deadlock`, which is expected to fail.
