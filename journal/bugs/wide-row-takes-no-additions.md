# Some updates of a reservable column lock their row

**Found by:** the tester of `crowds`.

**Cases:** `crowds/wide-row-takes-no-additions`

**How it showed:** Two transfers in opposite directions get `40P01`, as they would in PostgreSQL. It takes a row of over 2 KB, a row older than the column, a `NOT VALID` check, `balance + 5 - 1`, or `note = current_user`.

**Cause:** `Cell::base` refuses a row in overflow, and `terms::balance` a missing field. `Additive::of` refuses the rest.

**Fix:** Open. The planner could take sums of fixed terms and stable functions of the session. Rows in overflow and missing fields need new terms in the cell, and so a level. A `NOT VALID` check must be run on the row, which an addition never sees.

**Test:** Its cases, in `tests/cases`.

**Cost:** None so far.
