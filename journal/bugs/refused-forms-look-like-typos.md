# A missing form of a function looks like a typing mistake

**Found by:** a tester of applications.

**Cases:** `shops/refused_forms_look_like_typos.sql`

**How it showed:** `pg_database_size(oid)`, `pg_relation_size(regclass, text)` and `age(xid)` got `42883`, with a hint to add casts. The usual queries for sizes and for old transactions have them. What Baton lacks must get `0A000`.

**Cause:** Read, and not proved by a patch. `crates/values/src/postgres/functions.txt` lists only the names of PostgreSQL's functions. If Baton has any form of a name, `crates/values/src/overload.rs` calls the others undefined.

**Fix:** Open, and not yet tried. The list needs signatures, and a test that prepares a call of each.

**Test:** `sql/refused_forms_look_like_typos.sql` in `tests/cases` is expected to fail.
