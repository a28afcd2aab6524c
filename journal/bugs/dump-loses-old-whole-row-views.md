# A dump lost a view of 0.6 that mixed two tables' rows

**Found by:** testing.

**Cases:** `upgrades/dump-loses-old-whole-row-views`

**How it showed:** Loading `coalesce(p, a)` got `42846`.

**Cause:** In such text a whole row is a `record`. Written today, each has its table's type, and two of those have no common type.

**Fix:** Where old text gives several records a common type, each whole row is spelled as the row of a subquery, which is a `record` with the same fields.

**Test:** `an_earlier_releases_view_may_still_mix_the_rows_of_two_tables` in `crates/sql/tests/sessions/remade_definitions.rs`.

**Cost:** The copy's view takes the rows apart, so `ADD COLUMN` on its tables gets `0A000` until the view is replaced.
