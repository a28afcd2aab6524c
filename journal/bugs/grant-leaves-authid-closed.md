# A grant on all system tables leaves `pg_authid` closed

**Found by:** a second reading of the change to grants on built-ins.

**Cases:** `repairs/refused_granted_authid`

**How it showed:** After `GRANT SELECT ON ALL TABLES IN SCHEMA pg_catalog`, the grantee still got `42501` for `pg_authid`. PostgreSQL lets it read.

**Cause:** System tables store no privileges, and this one was only for superusers.

**Fix:** The schema's own list keeps that right, which needs no new format. Release 0.7 would show it in `nspacl`, so the statement has that effect only after `baton finalize`. It is not in `relacl` or in a dump, and a grant to `PUBLIC` still opens nothing. A `REVOKE` [closes it again](revoke-leaves-authid-open.md).
Refusing the whole statement was tried, and would break scripts that set up a monitoring role.

**Test:** sql `scripts::privileges`.

**Cost:** None.
