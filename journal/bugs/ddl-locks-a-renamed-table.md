# DDL locked the table that once had the name

**Found by:** the seeded comparison of `baton follow` with its source.

**Cases:** none.

**How it showed:** After two tables had swapped names, an `ALTER TABLE` of one got `40P01` beside the follower, in about one run of four with seed 1.

**Cause:** A node remembers which table a name led to, locks that, and looks again if it has another name by now. The first lock stayed, so the DDL held one table exclusively while it waited for another.

**Fix:** Only the locks of reads and writes go by what the node remembers. Stronger ones read the name first.

**Test:** `test_ddl_locks_no_table_that_once_had_the_name` in `tests/clients/test_renamed_tables.py`.

**Cost:** One more read of the catalog for each table that DDL names.
