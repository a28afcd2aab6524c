# A damaged block of a dropped index stopped every backup

**Found by:** testing.

**Cases:** `operator/dropped-damage-stops-backups`

**How it showed:** One byte was flipped in an index on a lone server, and `REINDEX` replaced that index. Every backup, `baton check` and `VACUUM FULL` still failed on the block.

**Cause:** Felling reads each block for its link to the next, so it stopped there for ever, and nothing wrote the block again.

**Fix:** Once every server has said that it has no sound copy, felling finds the rest of the tree by reading all blocks. The cache then loads filler in place of that one version, and
felling zeroes it by a logged change. Storing a blank page instead would give a replay a false base. A lost root is rebuilt as a stump in the same way.

**Tests:** `crates/sim/tests/stories/damage.rs`: `a_dropped_table_is_freed_past_its_damaged_leaves`, `..._inner_blocks` and `..._root`.

**Cost:** One reading of the database and one checkpoint for each such block.

A damaged block that nothing readable names had [a later repair](unused-damage-stops-backups.md).
