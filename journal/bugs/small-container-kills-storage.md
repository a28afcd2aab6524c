# A storage server in a small container started, and a bulk load had it killed

**Found by** the work on [small limits](too-many-threads-abort.md).

**Cases:** `memory/small-storage`

**How it showed.** In a cgroup of 96 MiB, a server with the default options started. The kernel killed it during an insert of 150,000 rows of 1 KB.

**Cause.** Its buffers and its threads for the disk were counted against `ulimit -d`, but not against a cgroup or the machine. They are resident: with a cache of 16 MiB and one node, that
load took 120 MiB, and with 64 MiB and three nodes it took 246.

Much of that was holes between buffers of all sizes, which the allocator never handed back. Under `ulimit -d` of 260 or 320 MiB, three loading nodes aborted it too. It had 88 threads by then.

**Fix.**
- The buffers count against every limit, so such a server is refused, with the memory that it needs.
- With less than 1 GiB, storage hands freed memory back. In the least container that it accepts, 208 MiB, three loading nodes took it to 113 MiB and eight to 192. Without this, three had it killed.
- `ulimit -d` counts what has been handed back, and the threads' stacks, so storage asks for 96 MiB more of it.

**Test.** `memory::tests::a_container_must_hold_the_buffers_of_storage` in `src/memory/mod.rs`, and cli `memory::a_small_storage_server_stays_within_the_container_that_it_asks_for`.
A real cgroup needs root, so only the case has one.

**Cost.** A server with the default options needs a container of 208 MiB, or a `ulimit -d` of about 360 MiB, even if it does only light work. With less than 1 GiB it touches fresh pages more often.

The need also [grew with the number of nodes](connections-outgrow-storage.md).
