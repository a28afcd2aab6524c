# The follower wrote to whatever had the name

**Found by:** a tester of the operator's tools.

**Cases:** `renamed-table-gets-anothers-rows`, `replaced-column-loses-its-values`, `regclass-follows-the-wrong-table`

**How it showed:** A migration put a shadow table, or a backfilled column, in another's place on the source first. The follower went on, and wrote into the one that the target was about to rename or drop. A `regclass` named the old table after such a change, and `--finish` succeeded.

**Cause:** Tables and columns were matched by name alone, and a `regclass` travels as a name.

**Fix:** The record pairs each table's OID with the target's, and each column's number. A name that leads elsewhere stops the follower. If the source has renamed the table again since, the changes go to its counterpart, and if both sides have dropped it, they are passed over. The cut-over always compares a table that holds a `reg` type at any depth.

**Test:** `test_a_name_that_has_gone_to_another_on_the_source_stops_it` and the two after it in `tests/clients/test_follow_exactness.py`. `test_changes_that_were_undone_are_noticed` now expects equal rows after a swap of tables or schemas, where it expected the cut-over to find them wrong.

**After the fix,** a new tester showed that a table which was made, written and renamed while the follower was behind was paired by its old name (`late-follower-fills-a-namesake`). It is now paired by the name that it has by then, as `test_a_table_that_the_follower_never_saw_keeps_its_rows` shows.

The same tester showed that a follower which was behind a swap of columns, or a drop and an addition of one name, wrote the earlier changes by the new names (`late-follower-fills-a-new-column`). The stream has no columns' numbers, but gives the columns in their order. So the record now keeps the last description's numbers and names, and `pairs.rs` finds a new one's from those and the source's present catalog. Each value goes to its column's counterpart, or nowhere if both sides have dropped it.

If the last column was dropped and added again, the descriptions before and after are equal. And a column that has come and gone meanwhile may have had any name. The table is then copied anew at a later snapshot, in one transaction, and its changes up to there are passed over. **Left:** a Baton source sends no description for that DDL, so the follower notices at the first write after the target's DDL. With no such write, `--compare` and `--finish` name the rows, and `test_a_column_that_baton_replaces_is_mended_with_no_further_write` is expected to fail.

| Other design | Why not |
| --- | --- |
| Compare the change's transaction ID with that of the column's row in the catalog | IDs are not in the order of commits, and Baton shows none. |
| Stop | The operator can't tell either. |

The test is `test_a_follower_that_is_behind_a_swap_of_columns_writes_the_right_ones`. `test_follow_at_random.py` now falls behind such DDL too, and found the column that comes and goes.

**Cost:** PostgreSQL describes a table again after each `ANALYZE`, and the batch that has that description runs by itself. A table that is copied anew is ahead of the others until the stream has caught up.
