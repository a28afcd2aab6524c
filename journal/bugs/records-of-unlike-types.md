# Records whose fields differ in type were called unequal

**Found by** tests of one session's SQL.

**Cases:** `sql/wrong_records_of_unlike_types.sql`

**How it showed.** `DELETE ... WHERE (id, amount) <> ALL (ARRAY[(1, 5), (2, 6)])` deleted the rows that it lists, if `amount` was `numeric`.

**Cause.** `Value::cmp` orders values of unlike kinds by their kind, and nothing compared the shapes of two records.

**Fix.** The comparison operators give `42804` when they come to such fields, within arrays and nested records too. A hash or a sorted set stands in for the operator only if both shapes are known and alike. Set operations, `GREATEST` and `LEAST` check the shapes as they are bound. Integers of two sizes, and `text` with `varchar`, still compare, by value.

**Test.** `query_expressions.sql`, from "Records whose fields differ in type".

**Cost.** A join on records whose shape is not known until it runs is a nested loop. Not measured.
