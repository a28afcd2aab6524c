# `CASE` with a row as its operand missed NULLs, and was dumped wrongly

**Found by.** Tests of values found the dump, as a lead. The work on the fix found the NULLs while comparing that with PostgreSQL 15.

**Cases.** None. The tests below have the statements.

**How it showed.** `CASE (1, NULL::int) WHEN (1, NULL::int) THEN 1 END` gave NULL, and gives 1 in PostgreSQL. In `CASE (1, '2030-01-01') WHEN (1, day)
... WHEN (1, moment) ...` the literal was dumped as it was written, so it meant another moment once loaded in another time zone.

**Cause.** The operand was compared as two row constructors are, where PostgreSQL compares whole records, in which NULLs are equal. Only `IN` and
`BETWEEN` were spelled as their comparisons when those read one literal as two types.

**Fix.** Two rows in a `CASE` are compared by `IS NOT DISTINCT FROM`. Such a `CASE` is spelled with one comparison in each branch if its literal has
several readings. The upgrade checks the indexes that have a `CASE` with an operand.

**Test.** `crates/sql/tests/scripts/query_expressions.sql`, from "CASE compares rows",
`shown_definitions::a_literal_that_was_read_as_two_types_keeps_both_values`, and `upgrade::definitions_of_release_0_3_still_answer_rightly`.

**Cost.** None known.
