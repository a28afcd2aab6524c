# A schema or a role could be dropped under a constant that names it

**Found by.** Tests of values, as a lead. The work on the fix found the same for `regrole`.

**Cases.** None. The tests below have the statements.

**How it showed.** After `DROP SCHEMA s`, a view of `'s'::regnamespace` showed a number.

**Cause.** Only `regclass` and `regtype` constants counted as dependencies.

**Fix.** `regnamespace` and `regrole` constants count too, in the definitions of earlier releases as well. `DROP SCHEMA` needs `CASCADE` for them, and
`DROP ROLE` gets `2BP01`. PostgreSQL refuses to store a `regrole` constant, which would break definitions that work today.

**Test.** `crates/sql/tests/scripts/enums_and_schemas.sql`, from "A regnamespace constant", and
`stored_queries::a_role_cannot_be_dropped_under_a_regrole_constant`.

**Cost.** None known.
