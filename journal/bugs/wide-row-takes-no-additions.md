# Some updates of a reservable column lock their row

**Found by:** testing.

**Cases:** `crowds/wide-row-takes-no-additions`

**How it showed:** Two transfers in opposite directions get `40P01`, as they would in PostgreSQL. It takes a row of over 2 KB, a row older than the column, a `NOT VALID` check, `balance + 5 - 1`, or `note = current_user`.

**Cause:** `Cell::base` refuses a row in overflow, and `terms::balance` a missing field. `Additive::of` refuses the rest.

**Fix:** The planner takes sums of fixed terms, with a bound for each partial sum that could overflow, and settings that come from the session. A check that the row may break is run just after the addition, which keeps the other columns from changing.
An addition that is refused as unfit tries once more in its own leaf, and first brings its fields into the cell. An old row gets its defaults, once the columns are durably committed. A row in overflow gets an excerpt of those fields in its recipe. That is a new stored form, so such rows still take locks until `baton finalize`.

**Test:** `crates/sql/tests/sessions/additions/wide_rows.rs`, and the last two tests of `reservable.rs` beside it.

**Cost:** An update of a reservable column that needs its lock after all first waits for its node's queued commits, and visits the leaf once more. An ordinary update of a row with an excerpt stores the whole row anew.
