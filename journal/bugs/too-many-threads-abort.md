# A server with more `--cache` or `--threads` than its memory holds aborted once it used them

**Found by** the work on [small limits](small-ulimit-aborts-node.md).

**Cases:** `log/too-many-threads-abort`

**How it showed.** Under `ulimit -d` of 256 MiB, a node with `--cache 96MiB --threads 12` started, and aborted with "memory allocation failed" during its first large insert. So did storage.

**Cause.** Nothing compared the options with the memory.

**Fix.** Both servers work out what they will need, and refuse to start if `ulimit -d`, their cgroup or the machine has less. The error names the options, the need and the limit.
A node's default number of workers gives way to a large cache.

The need is the cache, up to 32 MiB for the allocator, 26 MiB, and 7 MiB for each worker. `ulimit -d` also counts stacks: 24 MiB, and 8 MiB for each worker.
Those figures were fitted to 15 runs of 0.3.0 that filled a node's cache under limits of 96 to 512 MiB. They refuse all 6 that aborted, and 1 of the 9 that did not.
That one had 24 workers for 12 clients, and ended within 8 MiB of its limit. The cgroup's limit was not tried on a running server.

Of 9 more set-ups that only just passed this check, 2 still aborted, since the allocator takes the limit in steps. So within 32 MiB of `ulimit -d`, a server uses less cache, and logs that.

Storage took about 120 MiB more than a node during a bulk load, and has more threads. So it needs 138 MiB more, [of a cgroup too](small-container-kills-storage.md).

**Test.** cli `errors::more_cache_or_threads_than_the_memory_holds`, `memory::a_cache_that_only_just_fits_is_made_smaller`, and `test_a_node_with_too_many_workers_is_refused_or_does_not_abort` in `tests/clients/test_connections.py`, which was an expected failure.

**Cost.** A server whose cache is too large for its memory is refused even if its database is so small that it would never have filled it.

A node that passed the check could still [abort as it started](accepted-limit-aborts-the-start.md).
