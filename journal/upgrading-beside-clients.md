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
- **How a writer waits.** It polls the list, since the check's lock alone would leave a gap between a node's death and the next try. At first it did nothing else, and a writer that had locked a
  parent row waited for good. It now also waits for the checker's transaction, or for any checker's if no node has begun on its table. It takes no lock, which would make the next try's `NOWAIT` fail.
  The checker is spared in a deadlock: as the victim it would meet the same lock again, and in the end set a sound index aside.
- **If a generated column stays stale,** a unique index that reads it takes no new key. At first it went on comparing the stored values, and so took a duplicate. Setting it aside would not do,
  since it may be the table's own tree, and the owner's repair needs new entries. So an update may change a stored key if it changes nothing that the key is computed from.
- **What it costs.** One load of a counter for each lock that a plan takes, and one comparison for each new index entry.

**Left.** Writers of a large table with such a unique index still wait for one read of it. A query that needs a hidden index reads the whole table meanwhile.
A release that changes a function's meaning still needs all nodes to restart together.
