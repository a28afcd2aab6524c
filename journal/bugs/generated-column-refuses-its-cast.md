# A generated column got `42P17` for the cast into its own type

**Found by:** a comparison with PostgreSQL 15.

**Cases:** None.

**How it showed:** `midnight timestamptz GENERATED ALWAYS AS (day) STORED` was refused.

**Cause:** The cast counted as a part of the expression, which must be immutable. PostgreSQL adds it afterwards.

**Fix:** So does Baton. An update already keeps a generated value whose inputs it leaves alone. `baton check` and upgrades pass such a column over, since its value depends on its writer's session.

**Test:** sql `shared_check::a_generated_value_that_was_cast_in_its_writers_zone_stays_and_is_no_problem`.

**Cost:** None.
