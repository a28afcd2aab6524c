# A reader of a sequence could leave it hanging, or hang on it

**Found by:** tests of the core.

**Cases:** `timeout-wedges-a-sequence` and `restart-hangs-a-sequences-reader`. Their scripts were lost, so both were reproduced from the names.

**How it showed:** After a read of a sequence's state was cancelled or timed out on the oldest node, every draw from it hung. A read hung too if the
node that had been drawing restarted the sequence at that moment.

**Cause:** A node that is asked to give back lent values waits until they have arrived. In the first case the reader's own task was doing the recall, and
was dropped after the values had gone back, so the next request recalled them again. In the second, the borrower had forgotten the sequence's old
counter, loan and all.

**Fix:** A read runs in a task of its own, as draws and `setval` did. A counter is forgotten only if it is idle and party to no loan.

**Test:** The two `a_reader_` tests in `crates/transactions/tests/transactions/sequences.rs` failed without the fix.

**Cost:** A dropped sequence that had a loan keeps a few hundred bytes until the node's life ends.
