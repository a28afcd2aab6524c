# A change between `char`, `varchar` and `text` changed how a check treated spaces

**Found by.** The audit of 0.6.0.

**How it showed.** After `char(6)` became `varchar`, `state NOT IN ('void', 'held')` passed `'void  '`, and a partial unique index took a duplicate.

**Cause.** Stored text has no implicit casts, and nothing noticed that a comparison had changed between `char` and `text`.

**Fix.** `padding_to_keep` casts the column if one does.

**Test.** The end of `crates/sql/tests/scripts/retyped_meaning.sql`. A matrix of 22 expressions, each pair of the three types and four rows gave 1,104 answers, of which 112 differed from PostgreSQL's before and 44 after.
In 42 of those, Baton gives what the check gave before the change, and PostgreSQL doesn't. The other two are `CASE a WHEN b` after `a` became `char`, which Baton compares as both compare `a = b`.
