# A storage server in a small container started, and a bulk load had it killed

**Found by** the fixer of [small limits](too-many-threads-abort.md).

**Cases:** `memory/small-storage`

**How it showed.** In a cgroup of 96 MiB, a server with the default options started. The kernel killed it during an insert of 150,000 rows of 1 KB.

**Cause.** Its buffers and its threads for the disk were counted against `ulimit -d`, but not against a cgroup or the machine. They are resident: with a cache of 16 MiB and one node, that
load took 120 MiB, and with 64 MiB and three nodes it took 246.

**Fix.** They count against every limit, so such a server is refused, with the memory that it needs.

**Test.** `memory::tests::a_container_must_hold_the_buffers_of_storage` in `src/memory/mod.rs`. A real cgroup needs root, so only the case has one.

**Cost.** A server with the default options needs a container of 208 MiB, even if it does only light work.
