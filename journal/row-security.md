# Row security

**Problem.** Ledgers with many tenants keep them apart by policies, and Prisma and Drizzle read `pg_policies` even where there are none.
To add a condition is easy. The hard part is that no other condition may meet a hidden row, in a planner that moves conditions freely.

## Where the conditions go

Only the last option was built, so the others have no figures.

| Option | Why not, or why |
| --- | --- |
| An ordinary filter above the scan | The planner merges filters, and sorts subqueries and functions last. A policy with `current_setting` would follow `1 / balance`. |
| A barrier, as an operator | Every walk over plans would need a case for it, and a key could not reach its index. |
| A list in the scan | All conditions reach a scan through one function. It plans the scan with the policies and the harmless conditions, and puts the rest above. An assertion checks that no list is left. |

New rows are checked among the rules that run ahead of a write. That alone turns off additions, batches and blind inserts.
A check that is the constant `true` is left out, and so keeps them. `row_security` is part of the viewpoint, so shared plans and errands needed no change.

## Found on the way

- After a table's rename, `t.*` and `t.tableoid` in its policy kept the old name, so a restore lost the policy. The speller now notes them. Whether a `CHECK` has the same fault was not tried.
- `CREATE VIEW` planned its query with policies, and so failed under `row_security = off`, which every dump sets.

## Tested

All by the author, beside PostgreSQL 15. Only the first two rows are in the repository.

| Trial | Result |
| --- | --- |
| The scripts `row_security` and `row_security_definitions` | PostgreSQL's recorded answers. |
| `sessions/row_security.rs`: rows hidden during a wait, DDL on another node, errands, reservable columns, keys of waits | Pass. Two planted bugs are caught. |
| 28,500 random joins, locks and writes under twelve shapes of policy, with random indexes and statistics. A cast fails on any hidden row. | No difference. |
| `rowsecurity.sql` of PostgreSQL's suite | Of 1,182 statements, 53 get `0A000` for other features or for `COPY FROM`, and 103 then lack a table. Five differ (below). |
| `pg_dump` after renames | It loads into both servers, and dumps the same again. |
| Twelve clients that change tenant in each transaction, through the proxy and two `kill -9` | 13,409 transactions, none with a wrong count. Balances matched the ledger. |
| Prisma 8.0 (`db init`, `update`, `verify`, `contract infer`), Drizzle (`push`, `pull`), TypeORM 1.1 (UUID keys, `synchronize`), Sequelize 6 (`alter`, `findOrCreate`), on small schemas | The same output, but for the text of a view. |
| sqlx 0.8's `query!` | It compiles, and knows that an outer join's column may be null. |

The five are lines 489, 501, 514, 530 and 555. Each has a recursive policy and also lacks a privilege: PostgreSQL says `42P17`, and Baton `42501`.
They are not in `excused.txt`, so `compare regress` reports them until they are added there.

## Untested

- An independent attack, and the audit or the simulator's workloads with policies on. Checks of new rows have no planted bug.
- `tests/compare.sh`, `tests/clients`, and the workspace's other tests, but for those of upgrades and formats.
- Speed. A policy with `current_setting` takes an update off its one-visit path, and its conditions are computed for each row.
- DDL on a policy that races with the drop of a role, a column or a table that it names.
- `baton_hot_rows`, which shares its code with `baton_lock_waits`; temporary tables in a policy; `pg_dumpall` with `BYPASSRLS`.

## Missing, and leads

- `security_barrier` views. A function's `LEAKPROOF` is ignored, so it always follows the policies.
- An addition can't carry a policy, so a tenant's hot row is locked. A condition on columns that the update leaves alone could be tested by the holder.
- `pg_depend` lists a policy's tables, and not their columns. `reloptions` shows `security_invoker` only if it is on.
- A comparison with a computed value goes beside the policies if an index serves it. If the final plan then takes another index, that value's error could tell that a hidden row passed the comparisons before it.
- A trigger that a foreign key's action fires is bound by `FORCE`. This was not compared with PostgreSQL.
- A view blocks changes that would break it, such as the drop of a primary key that its `GROUP BY` needs. A policy's subquery doesn't, so statements on its table would then fail.
