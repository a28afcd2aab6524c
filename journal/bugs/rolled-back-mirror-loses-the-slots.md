# Open: slots are lost after a mirror's folder is rolled back

**Found by:** fresh seeds of the simulator's `published` workload: 9200013, 9200031, 9200089, 9200095 and 9200111, of 120.

**Cases:** none.

**How it shows:** A consumer gets `55000`, which says that the database was restored, or went on without some of its mirrors. No change is skipped in silence.

**Cause:** Not traced. The three runs that were read all roll back a mirror or its control files. A round takes any skip of lives for a restore. So either those faults skip lives with no commit lost, or the checker must excuse them.

**Fix:** Open.

**Test:** None yet.
