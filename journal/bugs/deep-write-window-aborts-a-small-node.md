# A deep window of writes aborted a small node

**Found by:** CI, before any release had it.

**How it showed:** A node under a `ulimit -d` of 200 MiB aborted on a failed allocation while it replayed a dead log: in 5 of 10 runs of one test, side by side on a busy machine.

**Cause:** Read, and not traced. [The window of writes](../storage-pace.md) had grown from 3 batches to 128, and that of the background replay from 192 blocks to 1,024, whatever the node's size. A batch in flight
is copied into its connection's buffer, which no budget counts.

**Fix:** Both follow the cache's size, and the smallest nodes have the old windows. Twelve such runs of twelve then passed. Which of the two mattered was not measured.

**Test:** `tests/cli/memory.rs`: `a_small_node_can_use_all_of_its_budgets_at_once`, and `a_small_cache_keeps_few_batches_in_flight`.

**Cost:** Not measured. The figures for small caches in that page had the deep window.
