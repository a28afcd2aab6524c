# Open: a slow host keeps its sessions

**Found by:** `stories/placement.rs`, when it had three nodes and not seven.

**Cases:** None.

**How it shows:** One node's link to storage was slowed, and the sessions were gathered on that node and stayed there. Every answer was right.

**Cause:** Not traced. While one node has all the work, no other's transactions can be compared with its own. Nor is it a [laggard](../laggards.md), which goes by the links between nodes.

**Fix:** Open.

**Test:** The story `placement::sessions_leave_a_slow_host_too`, which is expected to fail.
