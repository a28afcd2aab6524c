# One damaged block kept every node from starting after an upgrade

**Found by.** Reading [the repair of stale indexes](upgrade-leaves-a-wrong-index.md), which caused it. No release had it.

**Cases.** None.

**How it showed.** If a table with an index to check had a damaged block, no node ever served.

**Cause.** The check failed with `XX001`, and each start tried it again.

**Fix.** Such an index [keeps its entries](upgrade-guts-a-unique-index.md), is used by no query, and is named in the log.

**Test.** `tests/cli/upgrade.rs`: `a_damaged_table_does_not_keep_the_check_of_its_index_from_ending`.

**Cost.** None.
