# The catalog and its cache

## Problem

DDL must be transactional and seen at once on every node. An ordinary statement must still send no message and take no
snapshot for the catalog's sake (rule 23), and DDL on one table must not disturb the others.

## Options

These were reasoned through, not measured.

| Option | Why not |
| --- | --- |
| Broadcast invalidations at commit, as PostgreSQL does within one machine | The commit would wait for every node, so one silent node would stop it. |
| One version for the whole catalog | Any DDL would replan every statement on every node, and the death of its node would stall them all. |
| Real `pg_class` and `pg_attribute` tables | Opening a table would take a dozen look-ups, and every DDL would edit several tables in step. |
| Bound expression trees in definitions | The planner's types would become a stored format. |

## Choice

Each relation is one record, with its indexes and constraints inside. Its table lock carries a version, which every
statement reads anyway, and a cached definition or plan is good while the version is the same. Schemas, enums and roles
are one more record, read once a transaction, because any statement may need them without naming them.

[stored-sql.md](stored-sql.md) says how expressions and views are stored.

Nothing points back from an object to its dependents. A first draft kept such a list in each relation, which made
`CREATE VIEW` change its tables, and so invalidate their plans. `DROP` now reads the list of all relations under its
exclusive lock instead. That is linear in the size of the schema, and only DDL pays.

A node keeps that list until the relations change. To tell without reading it, each transaction that changes one adds a stamp
under its own ID and removes the earlier stamps that nobody else has locked. One version number would have made all DDL run in turn,
and asking other nodes to forget would have made DDL wait for them. With 10,000 tables, on a busy machine, psql's `\d` of one table took
913 ms when each of its queries read the list and computed whole system tables. It takes 107 ms, connecting included, with the kept list and
look-ups by key, which is no more than with 1,000 tables.

DDL and dumps first went quadratic in two places. With 1,500 tables, each with a serial, an index and a foreign key, on a busy machine:

| | At first | Now | Change |
| --- | --- | --- | --- |
| `DROP SCHEMA ... CASCADE` | 37 s | 3.5 s | Lock every relation, then read the list once. |
| `pg_dump` | 94 s | 5.2 s | Compute a system table once for a statement, and hash it for correlated subqueries. Keeping the list for the whole transaction, alone, gave 82 s. |

# Adding a primary key rewrites the table

`pg_dump` creates each table without its key, loads it, and then adds the key. If that only built an index, every restored table
would keep hidden row IDs, and each look-up by key would visit two trees for good. PostgreSQL also reads and sorts the whole table
under `ACCESS EXCLUSIVE` here, so the rewrite costs a factor and not a kind; `docs/comparison.md` has its time. A migration that can't
afford either builds the index concurrently and adds the key `USING INDEX`, which rewrites nothing.
