# `to_number` dropped a digit or a sign

**Cases.** `elsewhere/wrong_amount_with_a_no_break_space.sql`

**How it showed.** `12 345.60` with a no-break space read as 1245.60, and `€-0.05` as 0.05.

**Cause.** A literal in the template skipped whatever character came next. PostgreSQL does that too, but its digits step by bytes, so the two lost different digits.

**Fix.** A literal skips no digit, sign or decimal point but itself. Copying PostgreSQL's bytes would have matched it, and kept its own wrong amounts. Refusing all such skips would have broken
`'INV-0042'` by `"INV-"9999`, and the documented use of `X` for any character, so those two stay. Typeset spaces and the true minus are read as the plain ones, so that they take no digit's place.

**Test.** values `amounts::a_literal_takes_nothing_from_the_amount`.

**Cost.** None.
