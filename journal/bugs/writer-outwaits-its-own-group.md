# A writer that lacked room in its cell waited for itself

**Found by.** `baton-sim --seed 1032884921118 --workload reservable` at `00429b4a`, which was 1 of 360 fresh seeds.

**How it showed.** An account took no update until its holder's client hung up, 8 s later.

**Cause.** The holder had updated a big row once, and eight nodes' lock groups left no room for its second version. It waited for the first holder in the cell that was not itself. That was its own node's group,
whose oldest member it was. A wait for oneself is no cycle to the search for deadlocks. It takes the simulator's small blocks, since a cell of 4 KiB has room for the groups of all nodes.

**Fix.** It waits for a lock in which it has no part, or else for a fellow member. If that one is waiting for the row, one of them gets `40P01`.

**Test.** transactions `full_cells::a_writer_that_lacks_room_does_not_wait_for_its_own_group`.
