# Small gaps in the catalogs

**Found by:** tests of clients and of values.

**Cases:** `sqlalchemy-reflects-null-opclass`, whose script was lost.

**How it showed:** An index's operator class was NULL in a join with `pg_opclass`. `interval_type` was NULL. An enum called `text` was shown
without its schema, so its name meant the built-in type. `VACUUM FULL pg_class` got `42P01`. `SEQUENCE NAME other.s` made the sequence in
the table's schema.

**Cause:** `pg_opclass` was empty and `indclass` held zeros. Each of the others was a case that had been left out.

**Fix:** `pg_opclass` lists a default class for each type. A built-in type hides an enum of its name. `VACUUM FULL` passes over a system
table, which stores nothing. A sequence's name in another schema gets `55000`. SQLAlchemy 2.1.11 reflected indexes rightly before too, and
the join that reads the classes was tested in SQL.

**Test:** `crates/sql/tests/scripts/catalog_contents.sql`, from "Operator classes", and
`an_identitys_sequence_is_not_put_in_another_schema_than_it_names` in `crates/sql/tests/sessions/catalogs.rs`.

**Cost:** None known. Speed was not measured.
