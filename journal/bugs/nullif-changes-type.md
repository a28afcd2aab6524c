# `NULLIF` of a date and a time gave the wider type

**Found by:** tests of one session's SQL.

**Cases:** `nullif-changes-type`, whose script was lost.

**How it showed:** `NULLIF(day, moment)` gave a `timestamptz`, where PostgreSQL gives the `date`.

**Cause:** The result has the type that the `=` operator takes. PostgreSQL has an operator for each pair of `date`, `timestamp` and
`timestamptz`, and Baton converts one side.

**Fix:** For those pairs only the comparison converts. `NULLIF`, `GREATEST`, `COALESCE`, both forms of `CASE`, `IN`, `BETWEEN`, `IS DISTINCT
FROM`, `ANY`, `ARRAY` and `UNION` were compared with PostgreSQL 15 over each pair of 24 types, and gave no other wrong type or value.

**Test:** `crates/sql/tests/scripts/query_expressions.sql`, from "NULLIF keeps the type".

**Cost:** None known. Speed was not measured.
