# Records whose fields differ in type were sorted and grouped by those types

**Found by:** the work on [their comparison](records-of-unlike-types.md), as a lead.

**How it showed:** `ORDER BY` put `(1,5)` before `(1,4.0)`, `DISTINCT` kept `(1,5)` beside `(1,5.0)`, and `array_position`, `@>` and `max`
erred likewise. PostgreSQL gives `42804`.

**Cause:** Only the comparison operators looked at the fields' types. Sorts, hashes and searches use `Value::cmp`.

**Fix:** `LikeRecords` checks each key that is sorted or hashed against the earlier ones, and the arguments of the functions that search. It
is stricter than PostgreSQL where an earlier field or key would have decided the order.

**Test:** `crates/sql/tests/scripts/query_expressions.sql`, from "Nor are records of unlike types".

**Cost:** A test of each sorted or hashed key's kind. Not measured.
