# Nothing but a log shows that a disk is full

**Found by:** the tester of `upgrades`.

**Cases:** `upgrades/page-is-green-on-a-full-disk`

**How it showed:** While inserts got `53100`, the cluster page was green and `baton status` said `in sync`.

**Cause:** Read: a replica's report has neither its free room nor whether it refuses new blocks.

**Fix:** Open. Report both, in the page, the status and the metrics.

**Test:** Its cases, in `tests/cases`.
