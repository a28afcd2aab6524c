# A swap of two tables' names lost every slot

**Found by:** tests of the change feed.

**Cases:** `feed/swapping-a-table-loses-every-slot`

**How it showed:** A migration swapped the names of two published tables, of which one had just got additions. Every slot of every database
became `lost`.

**Cause:** A table that takes another's name gets a new birth, which keeps older snapshots out. A round reads an addition's row as of just
before its commit, was refused, and took that for a gap.

**Fix:** A round heeds only the leaf's pruned mark. A birth says what a name stood for, and a round reads a tree.

**Test:** `a_table_that_takes_anothers_name_keeps_its_additions` in `crates/sql/tests/sessions/feed_losses.rs`. The simulator's `published`
workload now swaps names, and fails on any lost slot, read or not.

**Cost:** None known. Speed was not measured.
