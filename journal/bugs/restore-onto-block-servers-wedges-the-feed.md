# A restore onto block servers made published tables unwritable

**Found by:** tests of the operator's tools.

**Cases:** `keeping/restore-onto-block-servers-wedges-the-feed`

**How it showed:** After such a restore, every write to a published table and every use of a slot got `40001` for good. A restore of that
database's backup gave `XX001`.

**Cause:** Baton's own trees then move to the root, their root blocks too. The feed's rows name its trees by their first roots. And a moved
root was looked up only with block servers, which a later restore may lack. That hit the trees of receipts too.

**Fix:** The feed takes each stored tree through `Forest::settle`, which looks the root up, and first moves one that is due to, so it can't
move under a round. The look-up no longer depends on block servers. Nothing stored was wrong, so a wedged database works as soon as this
release runs.

**Test:** `the_feed_works_after_a_restore_onto_block_servers_and_after_one_back` in `tests/cli/spread.rs`.

**Cost:** Each round reads the directory of trees, from its cache.
