# Readers walk through a bulk load that they cannot see

**Found by:** the testers of `recovery` and `waits`.

**Cases:** `recovery/serializable-commit-reads-a-dead-load`, `recovery/scan-chases-a-load`, `waits/dead-load-slows-an-index-scan`

**How it showed:** Reads and a serializable commit took 6 to 25 s beside a load of millions of rows, or after its node had died.

**Cause:** Read: `certify` passes no seals. A forward scan has no end but the tree's, which the loader keeps moving. Only parents that were filled in rising order are sealed.

**Fix:** Open. Give all walks at a timestamp one loop, which passes seals and ends at the last key that its snapshot can have. A load among old keys needs a fix of its own.

**Test:** Its cases, in `tests/cases`.
