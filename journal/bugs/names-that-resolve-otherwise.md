# A few names and values were read otherwise than in PostgreSQL

**Found by:** tests of SQL, values and clients, mostly as leads.

**How it showed:** In a subquery over `other t`, `public.t.id` meant `other`'s column. `_mood` was not the name of an enum's array type. An
enum could be dropped under a view's `regtype` constant, which then showed a number. `json_to_record` read `{}` as an empty array. Made-up
index names and the order of a check's `conkey` differed.

**Cause:** Each was a case that had been left out.

**Fix:** A name with its schema prefers a relation that has no alias. An underscore before an enum's name gives its array type. `regtype`
constants count as dependencies. An object in place of an array gets `22P02`. An index is named as its expression's column would be.

**Test:** The ends of `query_subqueries.sql`, `enums_and_schemas.sql`, `query_expressions.sql` and `catalog_contents.sql` in
`crates/sql/tests/scripts`.

**Cost:** None known. Speed was not measured.
