# Under some values of `ulimit -d`, a node aborted as it started

**Found by** tests of small servers.

**Cases:** `t-small/accepted-limit-aborts-the-start`, which is lost.

**How it showed.** Under a limit of about 136 to 150 MiB, a node passed its check of the memory, and then could not start a thread.

**Cause.** The allocator makes its first arena at the first allocation, before the program could [ask for small ones](small-ulimit-aborts-node.md). It takes 1 GiB, or 128 MiB if that fails, and the
limit counts all of it. A limit just above either size had no room left for stacks.

**Fix.** The allocator is set up before `main`. Under a limit of less than 1 GiB it makes its memory writable only as it uses it. Under a larger one it starts with arenas of 64 MiB.

**Test.** cli `memory::a_node_starts_under_any_limit_that_it_accepts`.

**Cost.** Under a `ulimit -d` of less than 1 GiB a server has no huge pages, so a killed node's sockets close up to about 100 ms later, by the rate in `src/memory/mod.rs`. Cgroups are not affected.
