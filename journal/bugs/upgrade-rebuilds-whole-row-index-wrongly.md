# The upgrade rebuilt an index of the whole row without its newer columns

**Found by:** a reading of recent fixes. No release had it.

**Cases:** None.

**How it showed:** An index on `form IS NOT NULL` from an earlier release, on a table that had since got a column, still disagreed with
its table after the upgrade had rebuilt it.

**Cause:** A build reads only the columns in `columns_used`, which earlier releases did not extend, so it took the newer column for
NULL.

**Fix:** The upgrade calls `follow_whole_rows` before it checks a table's indexes.

**Test:** `an_index_of_the_whole_row_is_rebuilt_with_the_columns_that_were_added_since` in `tests/cli/upgrade.rs`, on a backup that
`18f433c` made.

**Cost:** None known. Speed was not measured.
