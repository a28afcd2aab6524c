# What a panic costs

**The problem.** Every panic aborted the process. `CHECK (sum(x) > 0)` reached an assertion in the planner, and a client that retried on
the next node stopped each one in turn. Yet a broken invariant in the cache or the log must still stop the node, and before any destructor
can log half a change.

| Option | Why not |
| --- | --- |
| Catch every panic of a session's task | A session runs the cache's and the trees' code on its own stack, so their assertions would be caught too. |
| Mark critical sections, as PostgreSQL does | Every entry to shared state would need a mark, and one that is forgotten fails in the unsafe direction. |
| Read the backtrace in the panic hook | The release archive has no line tables, and inlining hides whose code a frame is. |
| A process for each session | Sessions share the cache through memory and a worker's loop. |

These were judged by reading, and none was built.

**The choice.** The hook looks at where the panic was raised. It lets it unwind only if a session is being polled, and the place is in
one of a short list of crates that work for one client alone. A place in a library counts only inside a region that is marked as pure
computation: parsing, planning, a function's call or a value's codec. Everything else aborts in the hook, so a forgotten mark costs a
node and never data.

An `UPDATE` computes its new row in a callback, while the leaf is pinned. That callback may already fail with an error, so unwinding from
it is as safe, provided that the pin is released. A pin used to be leaked on any panic.

The simulator installs no hook, so there every panic still fails its seed.
