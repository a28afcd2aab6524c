# A large catalog got a node evicted by one read of a system table

**Found by:** the tester of leads.

**Cases:** `leads/many-schemas-evict-a-node`

**How it showed:** With 8,000 schemas, 2,000 tables and 50 grantees, a read of `information_schema.table_privileges` had its node evicted.

**Cause:** Each row scanned the schemas for a name. All rows were made in one turn, and only 3 of about 75 tables ran under the meter.

**Fix:** Names are found by [binary search](member-of-many-roles-evicts-its-node.md). What a table needs is fetched first, and `catalog_rows`, which can't
wait, runs under the meter in one place. The meter refuses and doesn't yield, so `parts.rs` cuts each table into parts of bounded weight: by relations,
by routines, by places in the directory's lists, and by the constraints of one large table. The functions that describe objects are metered too.

This kind of bug has come back in every release, since the simulator's clock sees only metered work. So the tests' build of the program now
reports each long stretch of processor time that neither yields nor meets the meter, and the harness of `tests/cli` fails on any. `baton-compare scale`
reads every system table beside 2,000 roles, schemas, tables, routines and publications.

**Test:** `a_million_grants_behind_many_schemas_are_listed` in `tests/cli/long_jobs/crowds.rs`, and `every_object_of_a_large_catalog_is_listed_once` in
`crates/sql/tests/sessions/metering/parts.rs`.

**Cost:** A large system table that is read without `ORDER BY` may come in another order. One relation's rows in `pg_depend` or the views of
grants are still made together, and get `54000` if they take over a second.
