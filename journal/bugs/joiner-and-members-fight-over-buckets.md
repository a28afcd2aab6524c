# A restarted node and the others move a spared node's buckets to and fro

**Found by:** a tester of recovery and membership.

**Cases:** `takeover/joiner-and-members-fight-over-buckets`

**How it showed:** A node was spared, the load ended, and the oldest node was restarted. Between 60 and 81 views followed within 3.5 s, where 4 would do, and a read of ten rows waited about that long.

**Cause:** Each process had its own list of spared members. The newcomer's stayed empty until advice came, and none comes while there is no load to plan for. The others kept theirs for 4 s. So each view was uneven by one side's list or the other's.

**Fix:** [Buckets are no longer spared](../laggards.md#buckets), so their deal follows from the view alone. Beside 0.9.0, which still spares them, only the oldest member offers a handover, and below level 4 a planner tells no other member of laggards.

**Test:** `a_restart_just_after_the_load_has_ended_takes_few_views` in `crates/proxy/tests/proxied/laggards.rs`.
