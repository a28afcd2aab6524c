# A statement that waited for a table acted in a schema that had been renamed

**Found by.** Testing

**Cases.** `races/waiter-uses-renamed-schema`

**How it showed.** `TRUNCATE live.log` waited for a job that renamed `live` to `archive` and made a new `live.log`. It then wiped `archive.log`. `DROP
TABLE` and `INSERT` did likewise.

**Cause.** `Access::find` resolved the schema before its wait, and afterwards looked only at the table's own name. `still_hold` compared the directory
before it took a plan's locks.

**Fix.** `find` reads the directory again once it has the lock, and starts over if the name's schemas differ, or if one that it passed over has got
that name. `still_hold` compares the directory after its locks too.

**Test.** `crates/sql/tests/sessions/fresh_definitions.rs`: `a_statement_that_waited_resolves_its_schema_again` and
`a_statement_that_waited_finds_a_table_that_is_now_earlier_in_its_path`.

**Cost.** That of [new-foreign-key-not-enforced](new-foreign-key-not-enforced.md).
