# All writers stopped at the log's bound

**Found by** tests of histories. It was a known stall.

**Cases:** `histories/k2-writers-stop-at-the-log-bound`

**How it showed.** On a node that outran storage's disk, every writer stood still for 8 to 18 s, even on another table.

**Cause.** A sweep stored blocks in the order of their buckets, so no log was freed until all dirty blocks were stored and a second sweep had ended. Writers ran at full speed up to the bound, and then not at all.

**Fix.** Past half of the bound, blocks are stored in the order of the log that they need, and the log is trimmed after every few. Past five eighths, writers take turns at a pace that falls as the log nears its bound (`cache/src/pacing.rs`).
Tests and the program now have the same limits, as multiples of one size: the separate bound that only the program had is gone.

**Test.** sim `long_logs::small_writers_that_outrun_the_disk_slow_down_and_stop_nobody`. Without the fix the log reaches its bound. In the case, on a crowded machine, the longest wait fell from 14.0 s to 2.9 s.

**Tried.** Turns of 32 blocks let four writers of big values get so far ahead that the simulated log reached its bound, while the oldest log was dense with blocks. Turns are of eight.

**Cost.** A wait is the bytes that all writers are ahead, over the pace of trims. So very many large writers on a very slow disk can still make a small one wait for seconds. That is overload, and nobody is passed over.
