# Dropping a damaged table stopped every node, at each start

**Found by:** tests of disks and mirrors.

**Cases:** `t-disks/drop-of-a-damaged-table-crashes-every-node`, `drop-past-two-lost-nodes-leaks`

**How it showed:** A table of four levels had lost the leftmost blocks of two levels, and a leaf. After its `DROP`, every node aborted, and again at each restart. Without the
lost leaf, some of its blocks were never freed.

**Cause:** The search past a lost block finds the leftmost blocks of two levels. The third was begun at the first child of the second, which is not that level's leftmost if
the second's own leftmost is lost. A later search went back to the blocks that were skipped, whose last links to one that had been freed.

**Fix:** A level that doesn't begin with the tree's lowest key is not asked where the next begins: the search is repeated. So it is if a link leads out of the tree, which frees a
database that an earlier release has left so (`clear` in `directory.rs`). Blocks that such a release skipped in a drop that has ended stay unused.

**Test:** story `damage::a_dropped_table_is_freed_past_the_leftmost_blocks_of_two_levels`.

**Cost:** One more reading of the database for each such level.
