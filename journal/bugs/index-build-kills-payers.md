# One deadlock with a change of a table cost many payments

**Found by:** tests of the core.

**Cases:** `t-core/index-build-kills-payers-one-by-one`

**How it showed:** A `CREATE INDEX` waited for a payment that was last in a hot row's queue, and the row's holder waited behind the `CREATE INDEX`. 6 to 9 of 14 payments got
`40P01`, one every 1.3 s, and all waited 10 to 14 s. PostgreSQL reorders the table's queue, and aborts nobody.

**Cause:** The victim was whoever had closed the cycle. The next in the row's queue then closed it again. In 0.4.0 the change was the victim if its own first look
happened to find the cycle, and [the longer look of 0.5.0](row-queues-stand-still.md) mostly took that away.

**Fix:** Each wait says which table it is for. A change that is awaited for the very lock that it has yet to get is the cycle's victim, unless it was given a longer
`deadlock_timeout` than another member (`may_be_victim` in `locks/deadlock.rs`). The change still gets an error that PostgreSQL would spare it, as `docs/sql.md` says.

**Test:** transactions `table_locks::a_change_that_holds_up_a_queue_which_it_waits_for_is_the_only_victim`.

**Cost:** The protocol between nodes is at version 7.
