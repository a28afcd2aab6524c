# A sharer's addition waited for its own lock

**Found by:** the audit of 0.9.0, with one of five fresh seeds of its checker of histories. It is in no release.

**Cases:** `sharer-waits-for-itself`

**How it showed:** A transaction locked a row `FOR SHARE` beside another, and then added to its reservable column. It never ended, got no `40P01`, and kept every other adder of that row out. It took no fault.

**Cause:** An addition that is [posted from its row's line](../convoys.md) is told by the leaf's home which lock is in its way, and waited for that. But a sharer's lock may be that of a lock group, for which nobody may wait, since it hides its members from the search for deadlocks. Here the waiter was itself a member.

**Fix:** If that lock could be a group's, the waiter visits the leaf, as it did before there were such posts.

**Test:** sessions `additions::lines::a_sharers_addition_waits_only_for_the_other_sharers`, which failed without the fix.

**Cost:** Additions that queue behind `FOR SHARE` fetch the leaf.
