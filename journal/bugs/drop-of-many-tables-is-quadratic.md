# `DROP TABLE` of many tables read the whole catalog for each

**Found by.** Tests of the core.

**Cases.** None.

**How it showed.** On a busy machine, 500 tables with serial keys took 10 s and 3,000 took 287 s.

**Cause.** Each search for a table's dependents listed all relations. A transaction that has changed one can't use the cached list, so it decoded them all, six times a table.

**Fix.** The statement locks its tables and their sequences, and then lists the relations once, as `DROP SCHEMA` did already.

**Test.** `migrations::a_drop_of_many_tables_does_not_read_the_catalog_for_each`.

**Cost.** Each search still passes over that list in memory.
