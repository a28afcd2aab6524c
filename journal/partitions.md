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

On real processes: a release build of `385c54ee` without LTO, three nodes of two workers, 48 clients and 100,000 accounts, on a machine with a load average of about 70.
The ledger had 14 monthly partitions, with 20,000 rows in each of the twelve past ones, or the same rows in one table. Runs of 7 s alternated. Processor time is the nodes'.

| Load | Plain, µs a transaction | Partitioned | Partitioned rate over plain |
| --- | --- | --- | --- |
| Ferrowing's mix | 401, 352, 358, 351, 319 | 528, 423, 488, 458, 401 | 0.82, 0.79, 0.67, 0.74, 0.79 |
| Payments alone | 356, 317, 307, 387 | 360, 338, 481, 472 | 1.14, 0.94, 0.60, 0.44 |
| The last ten entries alone | 123, 99, 98 | 158, 166, 162 | 0.83, 0.51, 0.39 |

**The aim of nine tenths is missed,** at 0.79 in the median. PostgreSQL 18 without syncs kept 0.73, 1.00 and 0.92 of its own. The rates of the last two rows are mostly the machine's noise.
Most accounts have fewer than ten entries, so that query descends 14 indexes in place of one, and no pruning can spare those. The profile of the mix is flat: no function gains a point.
Table locks take 0.6% in their own code, and the first samples of the new tables about 1%. I tried no change. The design to try is to lock a partition on first use, with DDL on one locking its parent.

**A drop meets its aim.** At 1,200 payments a second, five partitions were dropped in 6 to 11 ms each. The longest payment within a second of each took 8, 27, 17, 10 and 14 ms, and 26 ms at other times.

## Tested

- `scripts/partitions.sql`, with PostgreSQL 15's answers, and `sessions/partitions.rs`. Its test with faults passed seeds 1 to 14.
- Once, by hand: 130 random scripts of 500 statements beside PostgreSQL 15.18 with `enable_partition_pruning` off, with no difference.
  With it on, two of 15 differed, both on `IN` lists, and there PostgreSQL disagreed with itself.
- Once, by hand: 16,070 concurrent updates from three nodes, half of them of the key, lost none. `pg_dump` restores in both directions, and
  psql's `\d+` and `\dP` agree, apart from the spelling of expressions.

[The attack](attack-on-partitions-and-policies.md) has the rest, and what it changed.

## Untested

Backups. Hundreds of partitions: routing is linear, binding is quadratic, and each statement locks all. Event triggers. A prefetch's effect.

## Missing

- All that [the manual](../docs/partitions.md) lists as refused. First should come foreign keys to a parent.
- `ATTACH` takes the parent's strongest lock, and always reads the table, even if a check implies its bound.
- Through the parent: GIN indexes, changes by key, and so additions.
- `EXPLAIN` doesn't show pruning, and reads count for the parent. `pg_depend` has no rows for partitions.
- Known differences: `tableoid` is accepted beside `GROUP BY` of the key. A row that is out of bounds after a `BEFORE INSERT` trigger
  may get `0A000` for `23514`, or the reverse. Attaching a table to itself doesn't get `42P07`.
