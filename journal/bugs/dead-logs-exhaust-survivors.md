# Partly fixed: many dead logs leave the survivors too little memory

**Found by** the tester of the fixes for long logs (`t-log`).

**Cases:** `t-log/dead-logs-exhaust-survivors`

**How it showed.** On nodes of 300 MiB, with a slow disk and a kill every 5 s, some 20 dead logs pile up. Updates of 500 rows then got `53200`, 1,508 times in one run of 0.3.0.
Nodes had also aborted. No data was lost.

**Cause.** Copies and slices of logs may take three eighths of the memory beside the cache, and they counted against the third at which large work is refused.
Each reading of a log also had 2 MiB of reads in flight, however many logs there were.

**Fix.**
- Copies, slices and hot pages have their own budget, and no longer count against work.
- A reader with more than two dead logs has no more reads in flight than with two.
- Slices get a quarter of the copies' allowance, not half, when the copies have taken it all.
- That allowance leaves out the memory of workers past the second.

With the first alone, three runs had one abort and 53 such errors. An earlier try, with only smaller budgets, had left 681 errors.

**Test.** recovery `memory::dead_logs_neither_take_room_from_work_nor_give_it_more` shows the first. Only the case shows the others, since the simulator does not count its heap.

**Cost.** With many dead logs at one reader, the scan has fewer reads in flight for each, and the background replay reads a log that doesn't fit up to twice as often.
A node with over two workers and under 3 GiB beside its cache keeps a shorter log: by 1.25 MiB for each further worker.

**Still open.** With all four changes, three runs on a very busy machine passed. Two runs at 1b81526 or just after, with a fifth more throughput, did not. They had 147 and 26 such errors, and the first had three aborts.
- A count of the heap by size showed buffers of 2 to 8 MiB and more at its peaks, which are in no budget. Whose they are was not found. A master's collected changes for one block, and a link's send buffer, are the likeliest.
- Between those runs, small nodes began to map blocks of 8 MiB or more apart from the allocator's arenas. Once the arenas have taken the whole limit, such a mapping fails though they have room. That may explain the aborts, and was not tested.
- The logs pile up while nodes die faster than the disk stores what they had changed, since all are retired together.

What is open has no test in the suites.
The tester `t-small` also got aborts and such errors, on nodes of 200 MiB with a cache of 64 MiB: `t-small/small-nodes-abort-after-kills`.
