# Many loading nodes took a storage server past the memory that it asks for

**Found by:** the work on [small containers](small-container-kills-storage.md).

**Cases:** none but its test.

**How it showed:** A server that asks for 341 MiB of `ulimit -d` took 358 and 374 MiB under 32 loading nodes.

**Cause:** Each connection read a whole request, of up to 16 MiB, before it waited for room in a queue, and kept up to 4 MiB in each of three buffers afterwards.
Each could be owed 32 MiB of answers, and a mirror kept 16 MiB behind a gap for each life. Nothing bounded the sums.

**Fix:** One budget covers all connections of a mirror or a block server (`server/buffers.rs`). A long request is read only once it has a share, buffers shrink to an equal allowance,
and a client that is owed too much is not listened to. The appends behind gaps share one limit.

Block servers had the same buffers. Whether those [ended three of them](../two-terabytes.md) is still unknown. Under 240 scans from 24 nodes that were paused again and again,
one with a cache of 24 MiB grew from 37 to 94 MiB before the fix, which is well within what it asks for.

**Test:** Cli `memory::many_loading_nodes_leave_storage_within_the_ulimit_that_it_asks_for`, whose five rounds took 233 to 277 MiB, and the two in `server/buffers/tests.rs`.

**Cost:** A small server with many clients reads in smaller pieces and allocates for each long request. A client that stalls for 500 ms within a long request loses its connection if others need the room, and sends it again.
