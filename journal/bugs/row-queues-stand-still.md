# Open: the queues for contended rows stand still

**Found by:** fresh seeds of the simulator, at 1bb3afd.

**Cases:** Seeds 6000498, 6000546 and 6000910, the three that failed of 1,000 from 6000000. None of 3,000 failed with `--stack blocks`. None of 3,500, over both stacks, had
failed shortly before d6201bc, so it is probably new.

**How it showed:** No check of data failed.

- 6000498: a node with a wrong MTU is evicted, and then the waiters for one row get nothing for 10 s, until their clients give up. Many are pipelines.
- 6000546: in an outage, waiters stand for 7.5 s, until one gets `40P01`. A `CREATE INDEX` is among them.
- 6000910: after all has healed, commits stop for 5 s, and waits reach 7.8 s.

**Cause:** Not found. It looks like a deadlock that is seen late or never. The suspects are express claims and errands that stay in a queue (f1ce398), the table locks of
c7e050f and f87ef2f, and the rule that gives a deadlock one victim (f2072b9).

**Fix:** None yet. f1ce398 has shown no gain for the audit as a whole, so it should be undone if it is the cause and can't be mended.

**Test:** `seeds::a_rows_queue_goes_on_after_an_eviction` is expected to fail. Any change of code gives that seed another run, so its passing proves no fix.
