# System columns said what isn't so

**Cases.** `tools/live_rows_are_null.sql`, `tools/system_tables_have_no_row_type.sql`

**How it showed.** Tryton compared a null `n_live_tup` with a number. PostGraphile lost the system tables in a join to `pg_type`. PostgREST parsed `ev_action`, which held SQL.

**Cause.** A column that no code set had a default, and nothing told a true default from a missing value.

**Fix.** One schema was loaded into Baton and PostgreSQL 15, and each column that was constant or null only in Baton was looked at, as was each of PostgreSQL's foreign keys between catalogs.

- What Baton knows is filled: live rows, the time of the last sample, row types and kinds of system tables, operator families, handlers, settings' bounds and reset values, and views' triggers.
- What is truly zero is zero: vacuums, dead rows, local blocks.
- The rest is marked `=?` in `tables.txt`, and the binder refuses its name with `0A000`, also through a subquery or an alias. `*` still works, and so does a view that an earlier release stored.

The counts of blocks, log and analyses that 0.8.0 gave as null are still null, as are settings' categories and long descriptions. They were refused at first, which broke monitors that had worked. Zero would read as "nothing was read", and counting blocks costs a look-up for each latch.
`pg_dump` names `oprcode`, `castfunc`, `laninline` and `relfrozenxid`, so those stay zero, which in PostgreSQL too means that there is none.

**Test.** sql `true_catalogs`.

**Cost.** A query that names a marked column used to get a default.
