# Partitions

**Problem.** Deleting a month of a ledger, 2 million rows, took 54 s. The roofline is one change of the catalog, and for a payment
one comparison and one cached table lock for each partition.

## Design

- A partition is a table, with its parent's columns at the same positions. The parent's trees are empty (`catalog/schema/partition.rs`,
  stored fields 40 and 41).
- A scan is planned against the parent as one table. It prunes as it runs, and merges if an order is needed, or reads ranges in turn if
  their key leads that order (`exec/partitions.rs`). A row's key in the frame starts with its partition's position, so locks, re-checks
  and races of indexes work as before. I did not build the other design, a union of scans: the re-check can't see through one.
- A write uses its partition's rules (`Rules::partitions`, `Writer::route`). A row that changes partitions leaves a move to a key that
  can't exist, so that its waiters get `40001`. As a plain delete, it lost their updates: the planted bug `moved-row-seems-deleted`.
- Indexes, constraints and row triggers are copied to each partition (`ddl/partition/inherit.rs`).
- A wrong guess: a new partition first took its parent's strongest lock last. By then it held the tables that the foreign keys refer to,
  which invites a deadlock with payments. I found that by reading, and never saw its test fail.

## Figures

In the simulator, three clients on three nodes pay for two seconds, with posts made eager. In the middle, one of four partitions is
dropped, with 20,000 rows (`payments_keep_their_pace_while_a_partition_is_dropped`).

| Payments | Table | Count | Errands | Posts | Longest |
| --- | --- | --- | --- | --- | --- |
| Additions | Plain | 841 | 0 | 1,625 | 12.8 ms |
| Additions | Partitioned | 833 | 0 | 1,599 | 20.3 ms |
| With `RETURNING` | Plain | 4,789 | 2,891 | 0 | 5.8 ms |
| With `RETURNING` | Partitioned | 4,732 | 2,844 | 0 | 5.6 ms |

That test first had only additions, which make no errands even on a plain table, so its comparison of errands said nothing.

**Ferrowing's two targets are not shown on real processes.** A debug build at idle priority, under a load average of 85, had three nodes,
18 clients, 20,000 accounts and 13 partitions. Alternate runs of 7 s gave 608, 622, 759 and 740 a second plain, and 415, 616, 760 and 692
partitioned. Beside three drops the longest payments took 162, 133 and 132 ms, and at other times 148 ms. It needs a quiet machine.

## Tested

- `scripts/partitions.sql`, with PostgreSQL 15's answers, and `sessions/partitions.rs`. Its test with faults passed seeds 1 to 14.
- Once, by hand: 130 random scripts of 500 statements beside PostgreSQL 15.18 with `enable_partition_pruning` off, with no difference.
  With it on, two of 15 differed, both on `IN` lists, and there PostgreSQL disagreed with itself.
- Once, by hand: 16,070 concurrent updates from three nodes, half of them of the key, lost none. `pg_dump` restores in both directions, and
  psql's `\d+` and `\dP` agree, apart from the spelling of expressions.

## Untested

Anything by someone who didn't write it. `tests/compare.sh`, whose recorded counts may move, and the tests of real processes. Serializable
and repeatable read across partitions and beside `ATTACH`. Backups and restarts. Hundreds of partitions: routing is linear, binding is
quadratic, and each statement locks all. Event triggers. A prefetch's effect. `baton-sim` has no workload for it.

## Missing

- All that [the manual](../docs/partitions.md) lists as refused. First should come foreign keys to a parent, and attaching a table with its
  columns in other places, which `LIKE` gives once the parent has dropped a column.
- `ATTACH` takes the parent's strongest lock, and always reads the table, even if a check implies its bound.
- Through the parent: statistics, GIN indexes, changes by key, and so additions. A reservable column locks its row there.
- `EXPLAIN` doesn't show pruning, and reads count for the parent. `pg_partition_tree`, `pg_partition_root`, and rows in `pg_depend`.
- Known differences: `tableoid` is accepted beside `GROUP BY` of the key. A partition's own `BEFORE INSERT` trigger that takes a routed row
  out of bounds gets `0A000`, not `23514`. Attaching a table to itself doesn't get `42P07`.
- Row security will have to check a routed or moved row by the **parent's** policies, though it is written under its partition's `Rules`.
- Once level 1 is released, the stored fields need a level of their own, since an older node would take a parent for an empty table.
