# A damaged block set the time back

**Found by:** the tester of storage.

**Cases:** `stores/damaged-time-sets-the-clock-back`

**How it showed:** A bit flipped in the block with a node's stored time, and everything restarted with clocks ten minutes behind. `clock_timestamp()` was 598 s earlier than a committed entry, with no error.

**Cause:** A start read a damaged block as the time 0. While the block was damaged, commits stored no time, and counted the next minute as stored.

**Fix:** The time is kept in two blocks, and either is enough. A start tries for 10 s while it has neither and one may yet be read. A commit makes a lost block anew, and waits if it can write neither. If both are lost or stay unreadable, nothing is left that knows the time, so the start logs an error and goes on. To refuse would end the database, since `baton check` needs a node. The first fix did wait without end, and one bad sector of a retired node then kept every node from starting (`bad-sector-in-an-old-time-stops-every-node`).

The second block needs no level. It has the format of the first, at an address that 0.9.0 never reads, and the later of the two counts. A slot that only 0.9.0 has used has just the first.

**Test:** The story `a_damaged_block_does_not_set_the_time_back` loses first one block and then the other. The story after it has both unreadable.

**Cost:** A node that commits logs one more small change each 20 ms. A cold start reads 128 blocks in place of 64.
