# Queueing thousands of triggers got a node evicted

**Found by.** Testing.

**Cases.** `strain/queued-triggers-evict-node`

**How it showed.** An insert of 6,000 rows under 6,000 `AFTER` triggers held its worker for 5 s.

**Cause.** The loops over a row's triggers and keys never yielded, and each event searched the list of causes.

**Fix.** Each of those loops counts steps, and causes are found by an index.

**Test.** sql `metering::a_load_takes_turns_among_its_many_triggers`.

**Cost.** None.
