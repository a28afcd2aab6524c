# A cascade got 40001 when another row's big value changed

**Found by:** testing.

**Cases:** `races/cascade-loses-big-value`

**How it showed:** At read committed and with no fault, a cascade that had waited failed with `40001`.

**Cause:** Its scan kept a copy of a leaf, and no snapshot kept the values that the copy referred to.

**Fix:** The search [has a snapshot](orphan-when-child-moves.md). Any other reader of the latest versions that loses a value reads that key again at one.

**Test:** `crates/sql/tests/sessions/rechecks/foreign_keys.rs`: `a_cascade_that_waits_keeps_the_big_values_that_it_has_yet_to_read`. The second part has transactions `latest::a_big_value_that_is_freed_during_a_scan_is_read_anew`.

**Cost:** None expected. Not measured.
