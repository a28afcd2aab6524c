# Bulk loads aborted a node that had the memory that the manual asks for

**Found by:** the tester of takeovers. Large values beside a half-empty cache were found while fixing it.

**Cases:** `takeover/bulk-loads-on-two-nodes-abort-one`

**How it showed:** Two nodes with caches of 160 MiB and a `ulimit -d` of 320 reloaded a table in turn, and one aborted with "memory allocation failed".
In a cgroup of the 232 MiB that the manual asks for, the kernel killed one in the first turn. A cache of 800 MiB took 1,154 where the manual asks 886.

**Cause:** mimalloc took up to twice what was in use, and the budgets allowed it 32 MiB, and nothing under a cgroup. Also, work could take the cache's
vacant room, and the process then needed it twice. [The journal](../compact-heap.md) has the measurements.

**Fix:** A node whose limits leave mimalloc too little slack uses glibc's allocator, or from 2 GiB on makes its cache smaller. Where memory is tight, the
cache's vacant room counts as used.

**Test:** `tests/cli/bulk_loads.rs`, and `a_container_leaves_the_allocator_its_slack` in `src/memory/mod.rs`.

**Cost:** Such a small node has no huge pages, and spent up to a quarter more on bulk work in three noisy runs. With a cold cache it refuses large work as early as with a full one.
A larger server's cache is cut to about three quarters of its memory.
