# `CREATE TABLE AS` with a parameter got a misleading error

**Found by.** The tester of `clients`.

**Cases.** `clients/create-table-as-parameters`

**How it showed.** It got `42P02` or `08P01`, where PostgreSQL runs it.

**Cause.** DDL is given no parameters.

**Fix.** `Bind` answers `0A000`, and `docs/sql.md` lists it. A driver that first counts the statement's parameters finds none, and
refuses it itself. So only the error is mended, and `open_differences::create_table_as_takes_a_parameter` is expected to fail.

**Test.** sql `endings::create_table_as_refuses_a_parameter_as_unsupported`.

**Cost.** None.
