# Made-up text stood for the labels of a dropped enum

**Found by.** Testing

**Cases.** `races/known-n2-enum-labels`, its second half

**How it showed.** A cursor returned `(label 0 of dropped type 16396)` inside a record. Casts to text and conditions on them used that text too.

**Cause.** No lock keeps an enum from being dropped under a cursor, and only the types of the result's own columns were checked.

**Fix.** Whatever needs a label that is gone says so to the session, which fails the statement with `42704` before it sends the row or ends.

**Test.** `crates/sql/tests/sessions/portals.rs`: `nothing_is_made_up_for_the_labels_of_a_dropped_enum`.

**Cost.** None.
