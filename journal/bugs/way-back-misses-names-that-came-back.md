# The way back missed names that were swapped twice

**Found by.** Tests of the change feed, `baton follow` and the audit log. No release had it.

**How it showed.** With Baton as the source, two tables or columns swapped names, took a write, and swapped back. The row landed in the other table, or with its columns crossed, and `--finish` succeeded.

**Cause.** A table's version in Baton was a digest of today's names, where PostgreSQL's has `xmin`. Schemas and enums' labels were held the same way.

**Fix.** Each relation, schema and enum has a record with the last transaction that changed it (`catalog/src/revisions.rs`), and `baton_revision` lists those of all that a table holds. The date of the directory's record would have needed no new key, but a new password would then have had the cut-over compare every table. The record is written when the change is made, since a transaction that undoes its own change stores no directory.

**Test.** `test_changes_that_were_undone_are_noticed` in `tests/clients/test_follow_ddl.py`.
