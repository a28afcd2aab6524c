# Eight index builds at once aborted a small node

**Found by.** Tests of upgrades.

**Cases.** `parallel-index-builds-abort-a-node`

**How it showed.** Under `ulimit -d` of 256 MiB, eight `CREATE INDEX` on eight tables ended the node with a failed allocation.

**Cause.** Each build sorted runs of 16 MiB, in buffers that double, and never asked whether there was room.

**Fix.** A run of 256 KiB or more ends early, unless the heap has room for four times its size when it must grow. Its stored pieces shrink with it, so the merge takes no more memory than before.

**Test.** `tests/cli/memory.rs`: `many_indexes_are_built_at_once_in_little_memory`.

**Cost.** A build on a node that is short of memory merges more runs.
