# Transactions that read a table and then locked it starved `ALTER TABLE`

**Found by.** A lead, which the test below reproduced.

**How it showed.** Overlapping reports each read a table and then locked it `IN SHARE MODE`. `ALTER TABLE` waited until they stopped.

**Cause.** As in PostgreSQL, a transaction passes a waiter that would have to wait for a lock that it holds. But here a reader also passes
every waiter, so each new report earned that right after the change had come.

**Fix.** A weak lock that was granted past a waiter gives no right to pass it again. Its transaction queues, and goes on once the change has the
table's cell and is waiting for it.

That fix at first gave a false `40P01`, which tests of the fixes found (`t-wire/report-behind-a-change-gets-false-deadlock`). A report looks for such a change only every 100 ms,
and a search for deadlocks could come in between. The search now leaves 300 ms between its two rounds if a cycle goes through a weak lock.
A true deadlock of that kind is found that much later. `a_user_that_is_about_to_pass_a_change_is_in_no_deadlock_with_it` in
`crates/transactions/tests/transactions/table_locks.rs` shows it.

**Test.** `crates/sql/tests/sessions/rechecks/turns.rs`: `lockers_that_have_read_a_table_queue_behind_a_change_that_came_before_their_read`.
`a_user_of_a_table_passes_a_waiting_change_that_came_after_it` holds what must not change.

**Cost.** Such a report waits for the holders before the change, and up to 100 ms more. In PostgreSQL its read would wait for the whole change.
