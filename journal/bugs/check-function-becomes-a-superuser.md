# A table's functions ran with the follower's rights

**Found by:** a tester who followed up the others' leads.

**Cases:** `leads/check-function-becomes-a-superuser`, `moves/check-is-judged-in-utc`

**How it showed:** A `CHECK` whose function ran `ALTER ROLE app SUPERUSER` succeeded on the target. The old database's owner could also put its own `=` on the way back's search path. A check that cast to `date` failed, since it ran in UTC.

**Cause:** The follower wrote as itself, under the database's search path and its own time zone.

**Fix:** Its sessions have only `pg_catalog` on their path. Statements on a table qualify every name, and get the database's path and zone.
On Baton, `baton.run_code_as` runs each routine and volatile built-in function under `Access::maintaining`. It is a custom setting, so 0.9.0 takes it, and no level is needed, but only upgraded nodes obey it.
On PostgreSQL a `SECURITY DEFINER` routine was not enough: code can leave a held cursor or a deferred trigger, which the superuser's commit would run. A table that may call code is written from within `REINDEX`, which is a restricted operation.
In a first copy *to* PostgreSQL, PostgreSQL itself calls functions as it makes a definition: to fold a generated column's constant, or to check a domain's within an array. The definitions can't be made as their owners, who may lack the right to create them. So immutable functions are stubs in the transaction that makes the tables, and in each that checks a foreign key. Domains get their checks last, as `NOT VALID`, and are then marked valid, since PostgreSQL can't test the values in an array again. `test_a_definition_that_is_made_on_postgres_calls_no_code` shows it.

**Test:** `test_a_tables_code_runs_as_its_owner`, `test_a_check_may_call_no_more_built_in_functions_than_its_owner`, `test_the_way_back_finds_none_of_the_database_owners_objects` in `tests/clients/test_follow_rights.py`.

**After the fix,** a new tester showed that a superuser's table lent its rights to a lesser role's function on Baton (`superusers-table-lends-its-rights`), and through a domain on PostgreSQL (`domain-lends-the-way-backs-rights`). Dependencies are now followed to any depth, and [into routines' texts](routines-text-lends-the-followers-rights.md). An enum under forced row security, or in a schema that the owner may not use, had closed the way back (`enum-closes-the-way-back`), and is now written directly unless a cast exists. The tests are `test_a_superusers_table_lends_nothing_to_a_function_behind_its_domain` and the one after it. Confined code can still keep an advisory lock (`check-leaves-a-lock`), and a check that reads what its table's owner may not read stops the follower on PostgreSQL (`owner-cannot-run-its-check`).

**Cost:** Each call of a routine looks the setting up. On PostgreSQL such a table costs a `REINDEX` for each statement, and can't have forced row security. Speed was not measured.
