# How often a subquery runs, and what a re-check computes

**The problem.** Four wrong answers had one cause. The binder rewrote a volatile or locking subquery if it stood in one of a list of shapes, and the
re-check guessed from a tree's operators what to compute again. Each earlier fix had added a shape, and the next audit found one more. The generators
avoided volatile functions, so nothing saw any of it.

**The fact that was missing.** PostgreSQL first merges plain subqueries and searching `EXISTS` into the query around them. What is left in a `FROM` is an *item*. Both
how often something runs and what a re-check keeps are stated in items. Baton's tree had forgotten where they were.

## Options

| Option | Outcome |
| --- | --- |
| One more case for each bug | Rejected: it had been done three times. |
| Merge subqueries as PostgreSQL does | Not built. Columns under an outer join would need placeholders, and the plans of pure queries would all change. |
| Move what must run once into a `WITH` | Not built. A locking clause further out must still reach its tables, and conditions must still narrow what it locks. |
| Mark the items, and keep rows where a loop would run one too often | Chosen. |

The binder puts a `Derived` mark on each item (`bind/merging.rs`). `planner/rescan.rs` applies three rules, adds `Materialize` where they need it, and removes the marks
of pure items that no re-check reads. The re-check fixes each item and redoes all above it. `Op::Depend`, `read_source_once`, `read_limited_sources_once`,
`keep_lateral`, `is_lateral` and `shows_absence` are gone.

## Where following PostgreSQL is a choice

- Its re-check keeps the row of a `LATERAL` with a `LIMIT`, of a `LATERAL` function, and of one whose `WHERE` has both an outer reference and an `EXISTS` that becomes a join.
  Baton had computed some of those again. The fresher value is arguably better, but one rule with one oracle can be tested, and applications were written against that oracle.
- Its re-check of a `LATERAL` `UNION ALL` starts the union afresh: `SELECT v UNION ALL SELECT -v` gave `11, 11` after `v` became 11. Keeping the old row would lose the update, so Baton refuses it. At first it refused the shape, and [later](attack-on-subqueries.md) only a re-check in which the value has changed.
- An `EXISTS` that is no join runs once in PostgreSQL only if hashing it seems cheaper. Baton hashes whenever PostgreSQL could.
- A volatile subquery that names a table within a merged `LATERAL` is not kept. Keeping it would lock or draw for that whole table. Within an `EXISTS` it is, since a second batch there can empty a table.

## The comparison

`baton-compare subqueries` was the larger part of the work. Most of its early differences were choices of PostgreSQL's planner, and each became a rule in `nest.rs`:

- A volatile subquery that names one side of a join, or none within a query that repeats, runs as often as the join order or a kept hash decides.
- A sorted, locked subquery beside an empty join may never be read, and so never waits.
- A batch is taken when it is first needed. Under a `NOT EXISTS` with a deep nest, Baton wrote three rows before that, and so took another batch than PostgreSQL's hash join, though only
  once. That was 2 of 100,000 statements. It was first put down to a second run in PostgreSQL, which its plans disproved.
- In a re-check, PostgreSQL 15 lost rows whose subquery had a correlated `WITH` query, although the changed columns played no part in it.

Two differences were Baton's. A semi-join keeps a `LATERAL` apart, as an outer join does. And a reference counts where the column that has it is used, which showed once in 100,000 statements.

Two wrong guesses about its power. At first every nest had a volatile core, which hid the bug that needs a pure one. And most queries named the outer row, which hid the shared
draw: 6,000 statements found none at 234857e. Now half of the nests name few rows. Of seeds 1 to 6,000, which CI runs, 371 differ at 234857e:

| Kind | Statements | A seed |
| --- | --: | --: |
| A batch is taken again | 137 | 2023 |
| Rows share a draw | 3 | 2296 |
| A volatile `LATERAL` in an inner join is re-checked otherwise | 34 | 4901 |
| So is a pure one in an outer join | 4 | 2686 |
| Other re-checks, draws and batches | 193 | 3708 |

With the last fix, `subqueries --seed 4000000 --count 100000` found no difference, on one node against PostgreSQL 15. The table above was made just before the rule about `NOT EXISTS`, which moves some seeds.

## What it cost

Timing a few statements on 200,000 rows, on a busy machine and a development build, found two faults that no test had. Each fix alone:

| Statement | Before | After | Fix |
| --- | --: | --: | --- |
| `DELETE ... WHERE EXISTS` of a batch of 3 | 27 ms | 1.3 ms | `Materialize` is costed by its rows, so the batch leads to its rows by key. |
| A kept source of 20,000 rows, probed 2,000 times within a correlated subquery | 5.3 s | 0.55 s | An automatic index holds for one run of the kept rows. |

As in PostgreSQL, a subquery with a volatile select list and no `LIMIT` is now read whole under a `LATERAL` that only filters it, where it used to be looked up for each row.
