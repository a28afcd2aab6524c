# Three checks took other rows than PostgreSQL's after a change of type

**Found by:** testing.

**Cases:** `wrong_check_after_retype.sql`

**How it showed:** `coalesce(a, 0) / 2` became a numeric division when `smallint` became `numeric`. A `real` divided by a `numeric` was
rounded to `real` again. `concat(a, 'x')` lost the padding of a new `char(4)`.

**Cause:** [The casts that are kept](retype-loses-implicit-casts.md) are worked out from the bound expression, and these three kinds were
misjudged.

**Fix:** An integer that `COALESCE`, `CASE`, `GREATEST`, `LEAST` or `%` widens keeps that cast unless it stays an integer. A `real` beside a
`double precision` is cast to that. An argument of any type counts as not converted.

**Test:** The end of `crates/sql/tests/scripts/retyped_meaning.sql`.

**Cost:** None known. Speed was not measured.
