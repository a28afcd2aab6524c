# The column of `(SELECT * FROM t)` had another name

**Found by.** Tests of values, as a lead.

**Cases.** None. The tests below have the statements.

**How it showed.** It was `?column?`, or `t` for `(SELECT t.* FROM t)`. PostgreSQL names it after the column, so a query that used that name got
`42703`.

**Cause.** The name was taken from the text alone.

**Fix.** The binder gives the name. A stored view of an earlier release may use the old one, so it keeps that, and is dumped with it as an alias. A
new view that has such a column is marked.

**Test.** `crates/sql/tests/scripts/query_subqueries.sql`, from "A subquery of a star", and
`upgrade::definitions_of_release_0_3_still_answer_rightly`.

**Cost.** A program that reads the column by its old name must change. Earlier releases can't read the mark.
