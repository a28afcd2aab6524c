# Twenty sorts that spilled aborted their node

**Found by:** testing.

**Cases:** `strain/spilling-sorts-abort-node`

**How it showed:** A node of 1,000 MiB aborted within seconds, with no `53200` first.

**Cause:** Each run of each merge read ahead on a thread of its own. Their stacks and their allocator's pages are in no budget, and there were up to 381.

**Fix:** A node reads or writes eight spilled pages at a time, from one queue, as storage does. A semaphore was tried first. It still left 45 threads on a busy machine, since the pool starts another whenever the last has yet to go idle.

**Test:** `tests/cli/memory.rs`: `many_sessions_spill_at_once_on_a_few_threads`.

**Cost:** Spilling has at most eight requests at the disk.
