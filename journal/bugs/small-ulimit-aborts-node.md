# Under a small `ulimit -d`, a survivor aborted as it read a dead log

**Found by** tests of histories and of the core, as leads.

**Cases:** none. The history checker shows it with `--memory 256 --cache 96MiB --rows 60000 --pad 1000 --mix rewrite=300 --think 0` and kills.

**How it showed.** Nodes aborted with "memory allocation failed", four to nine times in 70 s, mostly in recovery. Shorter logs did not cure it. One node with twelve workers aborted with no fault at all.

**Cause.** The heap held only 110 to 134 MiB at those moments.
- The allocator got one arena of 128 MiB, and the limit had no room for a second. Past that it mapped pages one by one: 25 MiB more of heap took 83 MiB of the limit.
- Each thread's stack counts 8 MiB against the limit, and no budget allowed for that.
- The thread that faults the heap in ahead probed it with 4 MiB that it could have done without. That was usually the allocation that failed.

**Fix.** With under 1 GiB, arenas are as small as the allocator allows. The budgets leave 40 MiB of `ulimit -d` to stacks, and a node by default has no more than a worker for each 64 MiB. The probe may fail.

**Test.** cli `memory::the_default_threads_fit_a_small_limit`, which fails without the fix on a machine with many cores. `a_cache_may_take_over_a_third_of_a_small_limit` failed in only 2 runs of 12 without it, and in none of 32 with it.

Options that the memory can't hold were [a bug of their own](too-many-threads-abort.md).

**Cost.** With under 768 MiB a node may start fewer workers. Under `ulimit -d` its default cache is 10 MiB smaller.
