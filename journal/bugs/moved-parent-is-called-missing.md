# A parent whose other key moved was called missing

**Found by:** testing.

**Cases:** `races/deferred-check-loses-moved-parent`, `histories/parent-that-moved-is-called-missing`

**How it showed:** A check of a foreign key to a unique column waited while the parent's primary key changed, and gave `23503`.

**Cause:** `Link::lock_parent` locked with no snapshot, and so could not follow the row.

**Fix:** If the row that the index named is gone, it looks again at a fresh snapshot, and follows that row through any number of moves.

**Test:** `crates/sql/tests/sessions/rechecks/foreign_keys.rs`: `a_check_follows_a_parent_whose_other_key_moves`.

**Cost:** A tick in that case only.
