# A check or an index changed its meaning with its column's type

**Found by:** tests of one session's SQL.

**Cases:** `sql/wrong_division_after_retype.sql`, `sql/refused_retype_under_implicit_cast.sql`

**How it showed:** After `numeric` became `bigint`, `CHECK (amount / 1000 <= 5)` accepted 5999. A change from `varchar` to an enum got
`42883` under `CHECK (state IN (...))`.

**Cause:** Stored text has no implicit casts, so its operators were chosen anew over the new type.

**Fix:** `Expression::cast_to_keep` compares the bindings before and after. Where the column was read as another type, or a narrowing
would lose another operand's conversion, the stored text gets a cast of the column. No format changes.

**Test:** `crates/sql/tests/scripts/retyped_meaning.sql`, with PostgreSQL's answers.

**Cost:** Such a definition shows the cast. If one part of it needs the cast, every mention of the column gets it, where PostgreSQL
would choose anew for the others.
