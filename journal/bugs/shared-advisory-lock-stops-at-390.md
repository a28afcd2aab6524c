# The 393rd sharer of an advisory lock waited for the first

**Found by:** tests of histories.

**Cases:** `shared-advisory-lock-stops-at-390`

**How it showed:** From the 393rd sharer on, `pg_try_advisory_lock_shared` said `false`, and `pg_advisory_lock_shared` waited. It went on waiting after all but the first
sharer had let go.

**Cause:** Each sharer is a locker in the lock's one cell. A newcomer to a full cell waited for its first locker, and never looked again. So it was for rows and tables.

**Fix:** It looks again after 125 ms, and then at doubling intervals, of at most a second more than `deadlock_timeout` (`Next::AwaitRoom`).

**Test:** transactions `full_cells::whichever_sharer_lets_go_makes_room_for_the_next`.

**Still open:** The limit itself, so the case still fails. Further cells would need every exclusive locker to read them, and a sharer to back out of one. One locker
for all of a node's sharers would hide who holds the lock from the search for deadlocks. Neither was built. `any_number_of_sessions_share_an_advisory_lock` is expected to fail.

**Later:** [lock groups](../lock-groups.md) removed the limit.
