# Dropping a primary key breaks a body that groups by it

**Found by.** Testing.

**Cases.** `repairs/accepted_drop_of_a_key_under_a_body.sql`

**How it showed.** The key was dropped with no error, and each call of the `BEGIN ATOMIC` function then got `42803`. PostgreSQL refuses the drop with `2BP01`.

**Cause.** `Draft::drop_index` looked only at views and [policies](dropped-key-breaks-a-policy.md).

**Fix.** It also binds the bodies that read the table. One that groups by the key, or names the constraint in `ON CONFLICT`, depends on it.

**Test.** sql `scripts::standard_bodies`.

**Cost.** Dropping a key lists the routines.
