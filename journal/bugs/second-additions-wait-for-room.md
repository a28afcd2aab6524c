# A crowd that added twice to one row waited for room that only it could make

**Found by:** tests of reservable columns.

**How it shows:** 800 sessions on three nodes each added to one reservable balance, paused for 1 s, set a savepoint and added again. With a `lock_timeout` of 5 s,
121 committed, 677 got `55P03` and two got `40P01`. Without the savepoint, all 800 committed in 2.4 s. Under the row's lock they would run one after another.

In one run with a timeout of 15 s, a session had no answer for 40 s. By reading, a post that waits for room at its home doesn't count as waiting for a lock.

**Cause:** A transaction's second addition joins its first only if they have the same columns, and no savepoint or cursor lies between them. Otherwise it needs room of its own.
Once first additions have filled the cell, each of their transactions waits for another. The search for deadlocks then ends only one at a time. An update that also sets a column fills it with fewer than 300.

**Fix:** Newcomers leave a sixteenth of the cell to transactions that have an addition there, and those leave half of it to the oldest. All who find no room wait for that oldest one, so they form no cycle while it can go on.
A post carries its sender's `lock_timeout`, which now ends a wait for room at the home or in the sender's own leaf.

The reserve takes 6% of the places from first additions. Joining additions across a savepoint would take none, but escrow would then have to count every sum that a rollback could leave.

That left the oldest room for only about ten further additions. If it needed more while all others waited, one of them got `40P01`. From level 4, [a full cell moves its additions to a sheet](additions-to-one-row-have-a-cap.md), so nobody waits.
The reserve still serves below that level, on a full disk, and at about 20,000 open additions.

**Tests:** sessions `additions::reservable::a_crowd_that_fills_a_cell_can_add_to_it_after_many_savepoints`, which failed until then. `a_crowd_that_fills_a_cell_can_add_to_it_again_after_a_savepoint` and `a_lock_timeout_ends_a_wait_for_room_in_a_cell_that_keeps_moving` test the reserve and the timeout, at level 3.
