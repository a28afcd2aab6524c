# Most revokes could not close `pg_authid` again

**Found by:** tests of [the fix that lets a grant open it](grant-leaves-authid-closed.md). It is in no release.

**How it showed:** A script granted all of `pg_catalog` to a role, and then revoked `pg_authid`. The revoke got `42501`, so the role kept the passwords' verifiers. A revoke on all tables got `0A000` if it also named `information_schema`, or a role without the grant.

**Cause:** Only a revoke on `pg_catalog` alone, from roles that all had the grant, was accepted.

**Fix:** A superuser may revoke on `pg_authid` by name, and on all tables of any schemas that include `pg_catalog`. The latter is still refused for `PUBLIC`.

**Test:** sql `scripts::privileges`.

**Cost:** None.
