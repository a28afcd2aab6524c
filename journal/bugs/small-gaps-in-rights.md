# Three things needed fewer rights than in PostgreSQL

**Found by.** Tests of limits, as leads. The work on the fix compared each with PostgreSQL 15.

**Cases.** None. The tests below have the statements.

**How it showed.** Any role could set `deadlock_timeout`. `tableoid` in the `RETURNING` or `WHERE` of a write needed no `SELECT`. Six views of
`information_schema` showed a role more than PostgreSQL's do.

**Cause.** No setting had a privilege. `tableoid` is a constant, and only the reading of a row's columns was noted. Every view showed whatever the
role had any privilege on.

**Fix.** Only a superuser sets or resets `deadlock_timeout`, by `SET`, `set_config`, a default or the startup packet. A default that is already stored
still applies. `tableoid` counts as a read. `columns` and `key_column_usage` need a privilege that a column can have, `table_constraints` and
`referential_constraints` one other than `SELECT`, and `check_constraints` and `constraint_column_usage` ownership.

**Test.** `crates/sql/tests/scripts/rights_to_see.sql`, and `defaults::only_a_superuser_may_log_in_with_a_deadlock_timeout`.

**Cost.** A program that relied on any of these, and so didn't run on PostgreSQL, needs more rights. `pg_constraint` is still open to all.
