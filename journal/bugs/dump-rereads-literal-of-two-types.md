# A dump left a literal of two types to be read anew

**Found by:** tests of the operator's tools.

**Cases:** `dump-rereads-literal-of-two-types`, whose script was lost.

**How it showed:** A view or a check with `'2030-02-01' BETWEEN day AND moment` meant another instant once it was loaded in another time
zone. One with `'open' IN (note, state)` did not load after the label was renamed.

**Cause:** Such a literal has a value for each type, and no one text need give both, so it was dumped as it was written. Also, when a check
was made, its columns counted as constants, so `IN` gave them a common type that PostgreSQL does not.

**Fix:** The `IN` or `BETWEEN` is spelled as its comparisons, each with its own typed literal. A table's expression is bound in the same way
wherever it is bound. A literal within a row that is the operand of a `CASE`, which PostgreSQL can't compare, is still dumped as it was
written.

**Test:** `a_literal_that_was_read_as_two_types_keeps_both_values` in `crates/sql/tests/sessions/shown_definitions.rs`.

**Cost:** None known. Speed was not measured.
