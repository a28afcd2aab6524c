# A slow host kept its sessions

**Found by:** `stories/placement.rs`, when it had three nodes and not seven.

**Cases:** None.

**How it showed:** One node's link to storage was slowed, and the sessions were gathered on that node and stayed there. Every answer was right.

**Cause:** For 2 s after a trial, the policy measures the load for which its verdict stands. A host that was slowed in that time gave the measure, so nothing seemed to have changed, and it kept its sessions until the verdict ran out. That took 13 s in the simulator, and can take 15 minutes. The first guess, that no other node had work to compare it with, was wrong: a host is compared with its own past.

**Fix:** A host that is far from storage gives no such measure.

**Test:** The story `placement::sessions_leave_a_slow_host_too`, and `a_host_that_is_slowed_just_after_its_trial_or_later_loses_its_sessions`, in `crates/proxy/tests/proxied/gathering.rs`.
