# An addition to a new column lost every slot

**Found by:** tests of additions on published tables, before their first release.

**Cases:** none.

**How it showed:** A row that was older than a reservable column got an addition to another column, and then one to that column, within one round. All slots became `lost`.

**Cause:** The second addition put the column's default into the committed version, in place. That is no write, and leaves no mark. The round had read the row for the first addition, and took the missing field for damage.

**Fix:** While a table's updates are recorded, no addition changes a version in place. The update takes the lock instead, and marks the row as replaced.

**Test:** `feed_additions::a_row_that_is_older_than_its_column_gets_that_by_an_update`.

**Cost:** Each such row is locked once.
