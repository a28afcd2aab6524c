# Open: a lost block of Baton's own trees keeps every node from starting

**Found by:** the work on upgrades, and followed up by damaging a lone server's blocks one at a time.

**Cases:** `store/catalog_sweep.py`

**How it showed:** Of the 18 blocks at fixed addresses that were tried, seven kept the node from starting: the pool of free blocks, and the root and first leaf of the catalog, of the table locks
and of the sequences. Two more, of the list of owned trees, failed every statement on a table. The catalog's other leaves were not tried.

The error is clear. Each life ends with "it could not open the database: block 98 is damaged: its checksum is wrong", and `baton check` names the block and exits 1. Nothing is overwritten. But the
sound tables can't be reached, and a backup fails on such a block, so the way on is an earlier backup. With mirrors, it takes damage to every copy.

**Cause:** A life reads the formats and the roles before it serves, and takes a lock to do so.

**Fix:** None. The catalog and the sequences can't be made again. The locks could be, but only once no member holds one, and that is too delicate a change to make without independent tests.

**Test:** stories `mending::the_loss_of_a_block_of_table_locks_keeps_no_node_from_starting` is expected to fail.
