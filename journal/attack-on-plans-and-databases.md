# An attack on plans, indexes and databases

A model that wrote none of the code read its shortcuts, and ran three nodes beside PostgreSQL 15. It aimed where two new features meet.

## Finds

Each is fixed, with a simulated test that failed before.

| What happened | Why | The rule now |
| --- | --- | --- |
| An `IMMUTABLE` function that reads a setting gave one session another's value: 1,158 of 4,125 calls by twelve sessions of two roles on a hot row. | PL/pgSQL keeps the results of constant calls for its session, and a guest serves many sessions' errands. | A guest forgets them before each errand. |
| They also outlasted `DISCARD ALL` and `DISCARD PLANS`, and so reached a pool's next client. | Nothing cleared them. | Both do. |
| A session read and changed another's temporary table through a `BEGIN ATOMIC` body, and drew from its sequence through a default. Privileges did apply. | Only names were hidden, and these go by OID. | The check of privileges refuses it with `0A000`, as PostgreSQL does. |
| `pg_stats` and a bare `ANALYZE` waited for any transaction that used a temporary table, to take its strongest lock. | They sampled other sessions' tables. | They pass them by. |
| Event triggers saw `pg_temp_536870912`, so a test for `pg_temp` missed. | | They see `pg_temp`. |

An errand now computes each such call anew, and that cost is not measured. Keeping results by settings would be cheaper, but a function may also read a table, and a new session must not get an old result.

## What held

| Area | Trial |
| --- | --- |
| Plans | 17,884 runs of random prepared statements and PL/pgSQL queries, with up to eight sets of values each, on analyzed tables with partial, covering and GIN indexes. Over half had 2 KiB of memory. No rows differed. In 17, only one server met a `LIKE` pattern that ends in its escape. |
| Spilling | Groups, windows, `DISTINCT ON`, `EXCEPT ALL` and full joins over ten types, transition tables, a held cursor, and deferred keys under savepoints. |
| Concurrent indexes | 198 builds beside 25,222 transactions, half on reservable columns, and 18 more among 14 kills. `baton check` found all sound. |
| Notifications and temporary tables | Through those kills and the proxy, each of six listeners got all 5,799 of two runs, once and in commit order. Each sender's temporary table had a row for each of its commits. |
| Snapshots | Five write skews, four through GIN, each got `40001`. Twenty snapshots that another role imported on another node read the same after their exporter had ended. |
| Databases | Copies shared no lock, sequence, enum, statistic, channel or errand. Three dumped the same after a restore. Oversteps by two ordinary roles gained nothing outside their own database. |
| `pg_stat_statements`, `pg_stats` | They showed no constant or password, no other role's text, and no value that was uncommitted, dropped or unreadable to the role. |

## Leads

- A bare `VACUUM FULL` still waits for other sessions' temporary tables, since it promises to purge all tables.
- `CREATE VIEW` needs the right to read its tables, which PostgreSQL asks only when the view is used.
- Not tried: a concurrent build whose snapshot grows too old or that needs several rounds, and `DROP DATABASE` during a sample.
