# Many dead logs left the survivors too little memory

**Found by** tests of the fixes for long logs.

**Cases:** `t-log/dead-logs-exhaust-survivors` and `t-small/small-nodes-abort-after-kills`, which are lost, and `memory/small-nodes`, which stands for both.

**How it showed.** On nodes of 300 MiB, with a slow disk and a kill every 5 s, some 20 dead logs pile up. Updates of 500 rows then got `53200`, 1,508 times in one run of 0.3.0.
Nodes had also aborted. No data was lost.

A test got both on nodes of 200 MiB with a cache of 64 MiB.

**Cause.** There were four. The last three were found with a sampling profile of the heap, on 0.4.0.
1. Copies and slices of logs counted against the room for work, and each log had its own 2 MiB of reads in flight.
2. Under `ulimit -d` the allocator could use only two thirds of a small limit. Its arenas have at least 64 MiB, and each 32 MiB of one serves a single range of sizes. A node of 200 MiB aborted
   with 104 MiB in its heap. The blocks that it could not get had under 1 MiB, so the separate mapping of huge blocks was not to blame.
3. The changes of all blocks that were wanted at once were in memory together: in the reader's index of them, twice in its link to the master, and at the master. For a small hot table that is all
   of the log. In the simulator, a log of 40 MiB took 144 MiB with a budget of 8.
4. While the heap was full, a statement counted as large work once it had lasted three turns of 0.5 ms. Any that waited for a disk or for another node did.

**Fix.**
1. Copies, slices and hot pages have their own budget, and a reader with many dead logs has no more reads in flight than with two.
2. Under a limit of less than 1 GiB, the allocator takes its memory page by page. The budget for copies leaves it 32 MiB of slack.
3. A reading takes only as many blocks as fit a ration, which all logs share, and its index is freed once it has been sent. A block that exceeds the ration waits for its hot page. A reader sends a master
   one long answer at a time, and waits for the link.
4. A statement is large by its steps, past 4,096, and not by its time. What that check was made for, the values that aggregates keep, is counted by itself.

**Test.** In the same order:
1. recovery `memory::dead_logs_neither_take_room_from_work_nor_give_it_more`.
2. cli `memory::a_small_node_can_use_all_of_its_budgets_at_once`.
3. `crates/cache/tests/memory.rs`.
4. sql `no_room::a_statement_that_only_waits_for_long_needs_no_room`.

**Cost.** With many dead logs at one reader, the scan has fewer reads in flight for each. A log that doesn't fit may be read more often. A long answer moves at 512 KiB a round trip.
Under a `ulimit -d` of less than 1 GiB a server has [no huge pages](accepted-limit-aborts-the-start.md).
A node with under 3 GiB beside its cache keeps a shorter log: by 2.7 MiB, and 1.25 MiB for each worker past the second.

**What remains.** A master still holds all the changes of a block until every log has answered for it. A statement of over 4,096 steps is refused, and does not wait, while the heap is full.
Logs pile up while nodes die faster than the disk stores what they had changed, since all are retired together.
