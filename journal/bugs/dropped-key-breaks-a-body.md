# Open: dropping a primary key breaks a body that groups by it

**Found by.** The tester of `repairs`.

**Cases.** `repairs/accepted_drop_of_a_key_under_a_body.sql`

**How it showed.** The key was dropped with no error, and each call of the `BEGIN ATOMIC` function then got `42803`. PostgreSQL refuses the drop with `2BP01`.

**Cause,** read and not proved. `Draft::drop_index` binds only views and [policies](dropped-key-breaks-a-policy.md) again.

**Fix:** Open. It must also bind the stored statements of each routine that reads the table, with no check of privileges.

**Test:** Its cases, in `tests/cases`, and sql `open_differences::a_body_that_groups_by_a_primary_key_depends_on_it`.
