# A statement that waited gave rights to a role that had lost the name

**Found by:** leads from reading.

**Cases:** None.

**How it showed:** `ALTER ROLE ops SUPERUSER` waited for a transaction that renamed `ops` and made a new one, and then promoted the old
role. So went `GRANT`, `ALTER DEFAULT PRIVILEGES`, `OWNER TO` and `AUTHORIZATION`. A new table, a column and a comment likewise got the
schema or the enum that had had the name. A superuser who was demoted during the wait could promote itself again.

**Cause:** Names and rights were checked before the wait alone.

**Fix:** All of them go through `ddl/resolve.rs`, which checks both after the last wait. `GRANT` takes all of its locks before it
changes anything.

**Test:** `crates/sql/tests/sessions/concurrent_ddl/renames.rs`.

**Cost:** None known. Speed was not measured.
