# A restarted node and the others move a spared node's buckets to and fro

**Found by:** a tester of recovery and membership.

**Cases:** `takeover/joiner-and-members-fight-over-buckets`

**How it showed:** A node was spared, the load ended, and the oldest node was restarted. Between 60 and 81 views followed within 3.5 s, where 4 would do, and a read of ten rows waited about that long.

**Cause:** Read, and not proved by a patch. `Machine::spared` is each process's own. The newcomer's stays empty until advice comes, and none comes while there is no load to plan for. The others keep theirs for the 4 s of `SHARES_HOLD`. So `plan_handover` finds each view uneven on one side or the other.

**Fix:** Open, and not yet tried. The view could hold the spared members, or one member alone could offer handovers.

**Test:** None in CI. The case needs root and a simulated network, and must restart the node within those 4 s.
