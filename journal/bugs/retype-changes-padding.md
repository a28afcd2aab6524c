# A change between `char`, `varchar` and `text` changed how a check treated spaces

**Found by.** The audit of 0.6.0.

**How it showed.** After `char(6)` became `varchar`, `state NOT IN ('void', 'held')` passed `'void  '`, and a partial unique index took a duplicate.

**Cause.** Stored text has no implicit casts, and nothing noticed that a comparison had changed between `char` and `text`.

**Fix.** `padding_to_keep` casts the column if one does.

**Test.** The end of `crates/sql/tests/scripts/retyped_meaning.sql`. A matrix of 22 expressions, each pair of the three types and four rows gave 1,104 answers, of which 112 differed from PostgreSQL's before and 44 after.
In 42 of those, Baton gives what the check gave before the change, and PostgreSQL doesn't. The other two are `CASE a WHEN b` after `a` became `char`, which Baton compares as both compare `a = b`.

**Still open.** Those 44. Each needs a `char` on one side of the change or of the comparison, and a value with trailing spaces. No stored row is lost, and an index holds to its own
expression. But after `char(6)` becomes `text`, `CHECK (a = b)` with a `varchar` `b` accepts `('x ', 'x')`, as it did before and as PostgreSQL no longer does. A partial unique index with such a
predicate covers other rows, and so can take a key that PostgreSQL calls a duplicate. PostgreSQL keeps the cast of `b` and drops that of `a`, so a fix must store a cast of the other operand.
The test is `a_check_minds_trailing_spaces_once_a_char_has_become_text`, which is expected to fail.
