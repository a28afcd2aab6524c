# PostgreSQL's planner ran an owner's functions with the follower's rights

**Found by:** the author of the other fixes to the follower's rights.

**Cases:** none.

**How it showed:** A table's owner made an index on `id + f(1)`. The first copy then ran `f` on the source as the superuser. By reading, so did `--compare`, on either side.

**Cause:** To plan any query of a table, PostgreSQL folds the constants in its indexes' and statistics' expressions, as whoever asks.

**Fix:** A table is read by a plain `COPY`, which has no plan. A range of blocks and a generated column need a query. That is in a temporary view of the follower's, and a `SECURITY DEFINER` function of the owner's reads it, in a read-only savepoint that is rolled back. A table whose statistics call a function is written as its owner.

To choose by the catalogs would not do for reading, since the owner can add statistics at any moment. That is what is left for writing: a table with no code is written directly, and no lock that the batches could share keeps `CREATE STATISTICS` out between the follower's look and its statement. To wrap every write would close the way back for all tables with forced row security.

**Test:** `test_a_table_is_read_with_none_of_the_followers_rights` in `tests/clients/test_follow_rights.py`. `test_statistics_that_come_at_the_last_moment_get_no_rights` is expected to fail.

**Cost:** PostgreSQL 15 took 3.4 to 3.8 s to send two million rows through the function, and 1.8 to 2.8 s directly, in six runs of each on busy cores. That holds for tables of over 16 MiB that belong to a lesser role. The whole copy was not timed.
