# The text of an array was cut to fit its items' domain

**Found by:** testing.

**Cases:** `routines/wrong_domain_code_is_cut.sql`

**How it showed:** `'{EURO}'::text::currency[]` gave `{EUR}`, where PostgreSQL gives `22001`.

**Cause:** [The earlier fix](parameter-misses-its-domain.md) read only an untyped literal as input. Any other string was parsed as the base type, and then fitted as by an explicit cast.

**Search:** A throw-away script compared 38,150 statements with PostgreSQL 15: eight base types, in thirteen shapes of domains, arrays and rows, from a dozen kinds of source, by some fifty routes. It found three more causes:

| How it showed | Cause |
| --- | --- |
| PL/pgSQL took `'{30}'` into an array of an `interval day` domain as zero days, and likewise an anonymous row's `'30'`. | Its conversions through text left the modifier out. |
| So did the default of such a column or domain, and that of any argument with such a domain. | Each of three callers stripped the type in its own way before the literal was recorded. |
| `coalesce(parts, '{1.005}')` was neither rounded nor checked. So with `CASE`, `UNION` and the like. | The array of a domain decayed to its base type, as only a domain itself should. |

**Fix:** `Declared::takes_as_input` says which values are input, and `Declared::read` reads them, for the binder, the executor and PL/pgSQL alike. `Declared::for_default` serves all three kinds of default. Branches take the array of a domain if that comes first.

**Left:** Baton accepts some conversions of anonymous rows that PostgreSQL refuses, and fits their values as an assignment does. A PL/pgSQL variable with an `interval day` field takes `ROW('30')` as 30 days, where PostgreSQL has zero.

That difference stays on purpose. PostgreSQL 15 gives 30 days for `ROW('30')::term`, for `t.d := '30'`, and for the same `ROW` if the field has a domain, and so does Baton. Its zero loses the value, so no program relies on it. To copy it would have made routines that store 30 days under 0.9.0 store zero after an upgrade.

**Test:** sql `scripts::declared_types`.
