# A row that was full of a dead node's lockers kept the next one waiting

**Found by.** A lead from testing

**Cases.** None.

**How it showed.** When a row's cell had no room for another sharer, the next waited for the first of them, though all the others had died with their node.

**Cause.** Only the first locker was asked about, and a dead node does not clear its own away.

**Fix.** All of them are asked about before the wait.

**Test.** `crates/transactions/tests/transactions/row_locks.rs`: `a_cell_that_is_full_of_a_dead_nodes_lockers_has_room`.

**Cost.** A round of questions for whoever meets a full cell.
