# A repair by `baton check` did not end beside constant loads

**Found by:** the list of older faults.

**Cases:** None.

**How it showed:** Beside three nodes that kept loading and dropping tables, it had not ended after 500 s.

**Cause:** `unlist` started again whenever the pool had changed during its pass. The walk over the trees also read one block at a time, from left to right, and so could follow a load for as long as that went on.

**Fix:** A pass is repeated only if the lists, as of one moment, still have a lost block. The walk goes from right to left, and reads ahead.

**Test:** None fails without the change, so both causes are read and not shown. A simulated repair beside two nodes that never stopped loading ended in time with either `unlist`. The stories of `mending` cover the new code, and the run of 500 s was not repeated.

**Cost:** One more reading of the free lists.
