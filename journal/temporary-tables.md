# Temporary tables

**Problem.** Fineract's migrations use a temporary table. Sequelize makes and drops a `pg_temp` function for each `findOrCreate`, so this can happen with every request.

| Option | Verdict |
| --- | --- |
| Definitions in the session's memory | Reasoned only. It would be fastest. But savepoints, dependencies from permanent objects, the system tables and the proxy would each need a second implementation. |
| An ordinary schema in the directory | Reasoned only. Each new one would void every plan on every node. |
| Ordinary objects, in a schema that only its session's directory has (f031be76) | All DDL worked unchanged, and objects follow a session through the proxy for nothing. It had the two faults below. |
| **The same, with OIDs that wrap and weak locks** | Chosen. |

1. **OIDs never wrap here.** There were 2^29 pairs, and a `findOrCreate` took two. At 100 a second, the cluster could have made no object at all after 31 days. Now the upper half of the range is for temporary objects. It wraps, and
   a schema claims runs of it by inserting a key. No test goes all the way round.
2. **Each change wrote to the table locks.** In a small database all locks share a leaf, which every statement reads, and each object left a cell there for good. Now an owner takes only weak locks and writes no version, while any other session
   takes the strongest lock. In `making_and_dropping_them_uses_up_no_oids_and_disturbs_no_other_node`, a node that reads a table beside 40 rounds of such DDL receives no block.

**What is left.** A `DROP` still reads the list of all relations, so its cost grows with the catalog. Each change also makes other sessions read that list again when they next need it.

PostgreSQL's regression file `temp` found one fault: `name(value)` was taken for a cast to a temporary domain, whose check could so have run inside a `SECURITY DEFINER` function.

One seed of `lodgers` stalled, in a way that involves no temporary table. The proxy lost power while a payment had a row locked, and its session stayed idle in that transaction for good, since simulated nodes had no TCP keepalive.
A real node's keepalive ends such a session after 15 to 30 s, and the row stays locked for that long.
