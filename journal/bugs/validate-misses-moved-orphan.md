# VALIDATE CONSTRAINT missed an orphan whose key moved

**Found by:** testing.

**Cases:** `races/validate-misses-moved-orphan`, `histories/validate-misses-a-moved-orphan`

**How it showed:** The constraint became valid with the orphan in the table.

**Cause:** The scan had no snapshot, and its second look passed a row that had left its key.

**Fix:** Child and parent are read at one fresh snapshot, with no second look.

**Test:** `crates/sql/tests/sessions/rechecks/foreign_keys.rs`: `validation_finds_an_orphan_that_keeps_moving`.

**Cost:** Old versions are kept while it runs.
