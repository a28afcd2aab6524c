# A restore lacked a commit that listeners had heard before one that it had

**Found by:** [the audit of 0.7.0](../audit-of-0.7.0.md), whose check was then turned into a count.

**Cases:** None.

**How it showed:** A backup was no prefix of the listeners' order.

**Cause:** Listeners hear commits in the order of their timestamps. Two nodes' logs can become durable in the other order, and a cut can fall between.

**Fix:** A notifying transaction takes one lock of its database before it gets its timestamp, much as in PostgreSQL. Within a node the lock passes on once the commit has its place in the log, and between nodes once it is durable. Moving the cut was no option, since storage can't see timestamps.

**Test:** transactions `faults::a_notifying_commit_is_not_durable_before_one_that_listeners_hear_first`, which must fail with the bug planted. The audit's check is back, in the simulator's workload `archived-notifications`.

**Cost:** Notifying commits of different nodes take turns, and wait for a frozen holder's eviction. Nodes of 0.7.0 take no such lock.
