# How the cluster is simulated

## Problem

Baton's worst bugs need a crash at one step of one message exchange. Real processes reach such a
moment rarely and never twice. We wanted the shipped code, from the PostgreSQL protocol down to
storage's files, to run under a seed, fast enough for 100,000 runs in one sitting.

## The seam

| Option | Verdict |
| --- | --- |
| A platform type as a generic parameter | It would appear in every signature of every crate. |
| Swap tokio for a simulated one at build time, as madsim does | Tests and the shipped binary would need separate builds of everything, and we need our own disk model and several workers per process anyway. |
| Free functions over a thread-local platform | **Chosen.** Without the `simulation` feature, the look-up and the marks compile away. |

Disk calls are synchronous. A job in `blocking` therefore runs whole, and a crash from outside could
never fall between a write and its sync. So the simulated disk can cut the power from inside, after
a given number of operations. The process finishes its poll as a ghost whose calls have no effect.
Unwinding it instead would run destructors on half-changed state, and a second panic would end the
whole sweep. Kills at a `rare!` mark work the same way.

tokio's `watch` channel wakes its waiters in an order drawn from its own generator. The scheduler
sorts the tasks woken during each poll before it queues them, which makes that harmless.

## The checker

Checking a history for serializability is NP-complete in general. Our registers carry a version and
their writer's ID, so the order of writes is known, and the check is one topological sort of commits
and snapshots. Real time needs no edges: each point has the interval in which its client waited, and
the sort carries the earliest possible instant forward. One pass then covers read committed,
repeatable read, serializable, row locks and stale reads.

Client histories alone catch a broken rule late, and only if a crash happens to expose it. Watching
locks, changes, syncs and trims from outside catches most planted bugs in the lock and recovery code
within the first ten seeds, at the step that broke the rule.

## Two stacks

The block workload was written so that recovery could be tested before SQL existed. It stayed because
it is several times cheaper per seed, and because a story can pick a block by its master. Both stacks
share the faults, the history and the checkers.

## What it found

| Finding | Fix |
| --- | --- |
| Writers of several blocks starved each other, across nodes or in a thrashing cache (38 of 4,000 seeds) | Blocks are gathered in ascending order, and stay while the rest are fetched. |
| A joiner that was paused through its admission and its eviction never asked again | It asks again whenever storage does not list it. |
| After a power cut and a quick reboot of storage, nodes waited 2.5 s on dead connections | A connection with calls pending sends heartbeats. |
| `CREATE INDEX CONCURRENTLY` left stale entries, so a scan returned a row twice (11 of 56 seeds, once the workload had it) | The index first passes through a state in which writers only remove entries. |
| A deadlock that the first look missed stood for 10 s | Looks repeat every 500 ms. |
| A cache filled with blocks that pipelines had gathered, while those pipelines waited for room (1 of 1,500 seeds) | Eviction stops sparing them once it has freed nothing for 20 ms. |
| A commit that was waiting for its tick lost its share lock, so another node's writer could commit before it | The lock stays in the row until the commit is logged. |

Planted bugs showed gaps in the simulator itself. The first workload never let a snapshot grow old, so
clients now dawdle. The timeline check let a read that was sent at the very instant of an
acknowledgement miss that commit, which excused a client's own next transaction. It is now strict.

A limit on the rate of commits caught the starving writers, but on random SQL it measured the
workload's own deadlocks. So once the faults heal, clients keep to contended payments that cannot
deadlock, and the limit applies to those. Every run must also commit at least once in any 5 s after its faults heal.

## Mirrors

Odd seeds have three mirrors, so one run of consecutive seeds covers both kinds of storage, and a seed
alone replays a failure. The same clients and checkers serve both.

| Finding | Fix |
| --- | --- |
| A mirror locked its control record twice when it repaired a block, and hung (14 of the first 80 seeds) | One lock at a time. |
| A read that had to copy its block to a second mirror called it damaged if the disks were full (2 of 600) | It waits for room. |
| A node that followed a neighbour's log waited for ever for appends that only a dead mirror had, and held up the recovery (a story) | The read starts again when the log's end is decided. |
| A trim that was in flight as a log ended made it seem to have a gap, so its blocks were refused (3 of 500) | A read says where its appends begin. |

The last two lay between parts that each passed their own tests.

One failure in about 19,000 seeds was the checker's. A mirror synced and confirmed an append, and was rolled back before a second
mirror confirmed it too. The check of rule 3 forgot the first copy, although it allowed the same loss of a wiped disk.

A node that knew only a lone server's address was frozen while storage grew to three and that server moved. It never came back
(seed 11061001931 at `54604a4`). We first had the simulated operator restart such nodes (`d2b4a94`), and took that back: the node still
knew living peers, so the check was right. It now asks them where storage is.
