# Two workers can each believe that they hold an advisory lock

**Found by:** reading the manual's caveats.

**Cases:** none.

**How it shows:** A worker takes a lock and acts outside the database. Its node is silent for 250 ms, or its proxy for 2 s, and another worker gets the lock. The first goes on until it next hears from its connection.

**Cause:** The lock is freed when its node is evicted.

**Why no system can prevent it.** From outside, a holder that is cut off or paused looks like one that is dead. If the lock is ever freed without the holder's word, the holder may be just about to act, and no message can reach it in time. If it is never freed, one crash stops that work for good. A longer wait, or a lease, only makes the overlap rarer, and would rest on clocks and break the bound on a failover's pause. PostgreSQL has the same overlap when a keepalive ends a session, and at every failover.

Within the database there is no overlap, since the evicted node can commit nothing. Outside it, only the thing that is acted on can refuse the old holder. So draw a value from a sequence with `CACHE 1` once the lock is held, send it with each action, and have the receiver refuse one that is lower than the highest it has seen.

**Test:** None can pass.
