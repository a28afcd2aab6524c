# Checking an earlier release's rows beside the clients

**The problem.** The first start of a release read each table once for every index with an expression or a predicate, in one transaction, before any node served.
The limit is a start that reads only definitions, whatever the size of the data.

| Option | Why not |
| --- | --- |
| Keep each old function, and let the old index enforce uniqueness until a twin is built | Releases up to 0.6 recorded no version, so nobody knows which old meaning an index has. |
| Close each table until it is checked | One partial index would keep the largest table closed for as long as before. |
| Rebuild every such index concurrently | Nearly all are right, and a rebuild needs room and log. |
| Let writers into an unchecked unique index | A wrong one would take a duplicate, which only its owner could then remove. |
| Hide the index from queries, and make only a unique one's writers wait | Chosen |

These were weighed on paper. Writers keep an index up by today's rules, so one snapshot at which it agrees with its table is proof for all later ones.

- **Who checks.** Every node tries each table's lock without waiting, so they share the tables, and a death needs no handover.
- **How a writer waits.** It polls before it takes its lock. Waiting on the check's lock would leave a gap between a node's death and the next try. Since the deadlock
  detector can't see that wait, a rebuild takes a lock that lets readers stay, and no node starts a later step while a unique index is left.
- **What it costs.** One load of a counter for each lock that a plan takes, and one comparison for each new index entry.

**Left.** Writers of a large table with such a unique index still wait for one read of it. A query that needs a hidden index reads the whole table meanwhile.
A release that changes a function's meaning still needs all nodes to restart together.
