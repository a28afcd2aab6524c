# A grant on all system tables leaves `pg_authid` closed

**Found by:** a second reading of the change to grants on built-ins.

**Cases:** `repairs/refused_granted_authid`

**How it showed:** After `GRANT SELECT ON ALL TABLES IN SCHEMA pg_catalog`, the grantee still got `42501` for `pg_authid`. PostgreSQL lets it read.

**Cause:** System tables store no privileges, and this one is only for superusers.

**Fix:** Open. Refusing the whole statement was tried, and would break scripts that set up a monitoring role.

**Test:** Its case, in `tests/cases`.
