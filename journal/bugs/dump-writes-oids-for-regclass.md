# A dump named a sequence by its OID

**Found by:** tests of the operator's tools.

**Cases:** `dump-writes-oids-for-regclass`

**How it showed:** `pg_dump` wrote `'ORD-' || nextval('16384'::regclass)`. That loaded with no error, and the copy drew from another
sequence. No release had the bug.

**Cause:** A constant was spelled from the statement's latest listing of relations. Since [the fix that gave the system tables a listing of
their own](regclass-names-old-relation.md), nothing loaded the latest one above read committed.

**Fix:** A definition's constants are spelled from the listing and the directory that the definition itself came from.

**Test:** `a_definition_names_its_relations_at_every_isolation_level` in `crates/sql/tests/sessions/stored_queries.rs`.

**Cost:** None known. Speed was not measured.
