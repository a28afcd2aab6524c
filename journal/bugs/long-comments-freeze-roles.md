# Long comments kept superusers from changing any role

**Found by.** Testing

**Cases.** `guards/long-comments-freeze-roles`

**How it showed.** A role stored 160 MiB of comments on its enums. `ALTER ROLE`, `DROP SCHEMA` and `baton reset-password` then got `53200` on every
node, so it could not be locked out.

**Cause.** All roles, schemas and enums are one record, which had no limit, and which each change copies several times.

**Fix.** Only a superuser can grow that record, or a relation's, past 8 MiB. One that is larger already can be read, and can shrink. Very many
large relations have [a quota of their own](many-routines-close-the-catalogs.md).

**Test.** `crates/sql/tests/sessions/roles.rs`: `a_role_cannot_grow_a_record_past_its_limit_and_a_superuser_can_still_lock_it_out`.

**Cost.** Other roles get `54000` past that size.
