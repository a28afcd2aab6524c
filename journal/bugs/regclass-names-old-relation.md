# `regclass` named the relation that had the name at the snapshot

**Found by.** Testing

**Cases.** `races/regclass-names-old-relation`

**How it showed.** At repeatable read, after two sequences were swapped, `nextval('invoice'::regclass)` drew from the old one and `nextval('invoice')`
from the new.

**Cause.** One listing of relations, read at the snapshot, served both the system tables and the reading of names.

**Fix.** Names, rights and sizes use the latest listing. The system tables, and the functions that describe an object of theirs, use the snapshot's,
so that a dump is of one instant. The latest listing is itself read at one new snapshot: a scan with none could show half of a migration.

**Test.** `crates/sql/tests/sessions/fresh_definitions.rs`: `a_relations_name_means_what_it_does_now_whatever_the_snapshot`.

**Cost.** Above read committed, a statement that uses `regclass` reads the catalog's stamps twice. Not measured.
