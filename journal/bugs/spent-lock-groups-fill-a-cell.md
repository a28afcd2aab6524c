# Spent lock groups filled a cell, and a free lock was refused

**Found by:** [the attack on posts and lock groups](../attack-on-posts-and-groups.md), before any release.

**How it showed:** On one node, a lock was taken shared and then alone, in turn. After 390 rounds within a second or two, `FOR UPDATE NOWAIT` got `55P03` and
`pg_try_advisory_xact_lock` returned false, though nobody held the lock.

**Cause:** A request on the group's own node closed it and passed it, but only a question or the look for idle groups ended it. Until then it stayed in the cell, where
it made each later sharer found another group.

**Fix:** `Requester::others_locks` ends a group that it finds closed and empty, so the next visit drops it. It also passes over a group that another worker has ended
during the visit, which was a second, much narrower way to the same refusal.

**Test:** `crates/sql/tests/sessions/shared_locks.rs`: `a_lock_that_nobody_holds_is_free_however_often_it_was_shared`. The second way has transactions `lock_groups::nor_is_one_that_ends_in_the_midst_of_a_visit`.
