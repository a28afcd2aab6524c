# Open: bulk loads abort a node that has the memory that the manual asks for

**Found by:** the tester of takeovers. Large values beside a half-empty cache were found while fixing it.

**Cases:** `takeover/bulk-loads-on-two-nodes-abort-one`

**How it showed:** Two nodes with caches of 160 MiB and a `ulimit -d` of 320 reloaded a table in turn, and one aborted with "memory allocation failed".
In a cgroup of the 232 MiB that the manual asks for, the kernel killed one in the first turn. A cache of 800 MiB took 1,154 where the manual asks 886.

**Cause:** mimalloc took up to twice what was in use, and the budgets allowed it 32 MiB, and nothing under a cgroup. Also, work could take the cache's
vacant room, and the process then needed it twice. [The journal](../compact-heap.md) has the measurements.

**Fix:** Open. 1f049e88 gave a small node glibc's allocator, cut a large one's cache, and counted the cache's vacant room as used. The case then passed for the 8 of its 16 turns that were run.

It was taken back, since a node of 256 MiB then aborted where it never had: four tests of `tests/clients/test_budgets.py` failed. In the one that was looked at, the node died after 200 wide tables had been made and dropped, for want of 700 KB. That was not traced. Work had half of the spare memory with glibc, where it has a third, so try that share first.

**Test:** None. That commit has one, `tests/cli/bulk_loads.rs`.
