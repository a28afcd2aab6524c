# A nearby replica that had fallen behind stopped backups and archives

**Found by:** testing.

**Cases:** `upkeep/near-laggard-stops-backups`

**How it showed:** With the nearest replica's disk hung or full, no backup ended and the archive recorded nothing, though commits went on.

**Cause:** A log is settled as far as two replicas hold it, and only the first two answers were heard. One was always that of the laggard.

**Fix:** If those two differ, the third replica gets 100 ms to answer.

**Test:** `a_near_mirror_that_has_fallen_behind_stops_no_cut` in `crates/backup/tests/backup/writers.rs`.

**Cost:** While a replica is frozen but connected, each poll of a backup can take 100 ms more. No commit waits for that. A third replica that is over 100 ms farther away is still not heard.
