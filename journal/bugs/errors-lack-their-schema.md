# `23505` lacked its schema field

**Found by.** Tests of the clients.

**Cases.** None.

**How it showed.** A duplicate key named its table and constraint, but no schema. Nor did the `23505`, `23514` and `23502` of DDL that meets old rows.

**Cause.** The catalog's rows and the checks of DDL set the table's name by themselves.

**Fix.** All set both names through `Access::naming`.

**Test.** `crates/pgwire/tests/protocol/driver.rs`: `a_broken_constraint_names_the_schema_of_its_table`.

**Cost.** None.
