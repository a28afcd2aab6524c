# One deadlock had two victims

**Found by:** tests of histories.

**Cases:** `deadlock-has-two-victims`

**How it showed:** On a busy machine, 12 of 7,670 deadlocks between two nodes gave both transactions `40P01`.

**Cause:** Of two sessions that looked at once, the lower deferred to the higher. But the lower may have read the higher's wait just before that began to look, and the
higher did not care whether a lower one was looking.

**Fix:** A session is the victim only if it has said that it is looking, and then seen no other in the cycle say so. The lower one takes its word back until the
higher has done, and the higher keeps its own and looks again (`locks/deadlock.rs`). That [could leave a deadlock with no victim](row-queues-stand-still.md), so only one that offers to be the victim now says so.

**Test:** transactions `row_locks::a_deadlock_has_one_victim_though_one_look_overtakes_another`.

**Cost:** Two that look at once take 20 ms longer to find their victim.
