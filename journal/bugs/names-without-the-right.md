# A role could bring in a name that it had no right to create

**Found by:** tests of guards, and leads from reading.

**Cases:** `guards/schema-rename-captures-other-role`

**How it showed:** A schema's owner renamed it to `baton`, and `$user` then sent the superuser's `INSERT` to that role's table. A
table's owner could rename it, or add an index, a key or a serial, without `CREATE` on the schema. A table could take an enum's name.

**Cause:** Only ownership was checked.

**Fix:** As in PostgreSQL, renaming a schema or giving it away takes the right to create one, which only superusers have. The others
take `CREATE` on the schema.

**Test:** `crates/sql/tests/scripts/rights_to_names.sql`, in which two ordinary roles get PostgreSQL's answers.

**Cost:** Migrations that did these without the right now get `42501`.
