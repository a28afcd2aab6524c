# A change between `char`, `varchar` and `text` changed how a check treated spaces

**Found by.** The audit of 0.6.0.

**How it showed.** After `char(6)` became `varchar`, `state NOT IN ('void', 'held')` passed `'void  '`, and a partial unique index took a duplicate.

**Cause.** Stored text has no implicit casts, and nothing noticed that a comparison had changed between `char` and `text`.

**First fix.** It compared the expression as bound before and after, and cast the changed column if a comparison had changed. In a matrix of 1,104 answers, that left 44 of 112 differences,
since PostgreSQL also keeps the cast of the *other* operand: after `a char(6)` becomes `text`, `a = b` reads `a = b::bpchar`.

**Fix.** PostgreSQL prints the expression with its implicit casts, and parses that again. `Expression::string_casts` now does the same for strings: it replays the text with each operand's place, and the casts are written in.
PostgreSQL prints none in the comparisons of a `CASE`, and an `IN` list has become an array by then. A value that one `IN` or `BETWEEN` reads as two types can't take one cast, and is refused.

**Test.** `crates/sql/tests/scripts/retyped_meaning.sql`. A matrix of 41 checks, each change among the three types and each type of the other column has 738 cases of four rows.
Against PostgreSQL 15, 38 differed with the first fix. Now 12 are refused, and the rest agree.

**Definitions from before the fix.** No record has a column's old type, but a stored literal keeps the type that it first got. Once the database is at level 2, which 0.9 sees to as it opens it, `ddl/upgrade/padding.rs` looks for the columns that
must have been `char` to explain those types, and writes the casts in. It then tests the check or the index against the rows. The test is
`rolls::a_check_and_an_index_from_before_a_change_of_type_ignore_trailing_spaces_again`. An expression with no such literal, like `a = b`, is stored exactly as if its table had always had the new type, so nothing can mend it: two databases with the same bytes would need different answers. `rolls::a_check_with_no_literal_from_before_a_change_of_type_ignores_trailing_spaces_again` shows that, and is expected to fail.
