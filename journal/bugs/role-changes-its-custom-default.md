# A role could change the custom default that a superuser had given it

**Found by.** Testing.

**Cases.** `roles/role-changes-its-pinned-custom-default`

**How it showed.** `ALTER ROLE acme SET app.tenant` succeeded for `acme`.

**Cause.** A stored default took only the right to `SET` it in a session.

**Fix.** As in PostgreSQL, the default of a custom setting takes a superuser, and `RESET ALL` by another role keeps it.

**Test.** sql `rights::only_a_superuser_changes_the_default_of_a_custom_setting`.

**Cost.** None.
