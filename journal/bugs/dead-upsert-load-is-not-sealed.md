# A load that came row by row was never sealed

**Found by:** testing.

**Cases:** `recovery/dead-upsert-load-is-not-sealed`

**How it showed:** After a node died during a large `INSERT ... ON CONFLICT`, reading the newest row took 25 s.

**Cause:** Only the path for batches counted the leaves that it filled.

**Fix:** The function that notes every write counts them.

**Test:** `crates/transactions/tests/transactions/seals.rs`: `a_load_that_comes_row_by_row_is_sealed_too`.

**Cost:** A look-up in a small map for each insert of a large transaction.
