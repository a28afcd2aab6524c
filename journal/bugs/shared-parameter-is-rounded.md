# One column's domain rounded a parameter for another

**Found by:** tests of the clients. It is in no release.

**Cases:** `shared-parameter-is-rounded`

**How it showed:** `SET billed = $1, exact = $1::numeric` stored 0.00 in `exact` for 0.0049, where `billed` was of a domain over `numeric(12, 2)`. 0.7.0 stored 0.0049, and PostgreSQL gives `42P08`.

**Cause:** A parameter that was inferred to be of a domain was fitted to that wherever it stood. PostgreSQL does so too, but converts for the columns only after it has read all of their values.

**Fix:** A domain that comes from a column doesn't apply to the parameter's other uses, except in an `INSERT`'s `ON CONFLICT` and `RETURNING`, as in PostgreSQL.

**Test:** Replaced with [the second fix](shared-parameter-is-still-rounded.md), which took the place of this one.

**Cost:** None.
