# Results of the large checks

Each section is one set of runs, at the commit that it names.

## The audit on separate machines

These histories come from `tests/audit/record.py` with 100 clients at commit `54604a4`, and were judged by `tests/audit/check.py` and
then `baton check`. Five nodes with 64 MiB caches, each storage server and the clients had a virtual machine of four cores. The two
clusters ran at once, and shared all but the clients' machines. A power loss dropped unsynced writes, but tore no 4 KiB page.

There were 11 faults in 175 s:

- Power loss on one node, on two, on a storage machine, and on all storage machines just after every process was killed.
- A pause, a SIGTERM, a minority cut off, a node and a mirror cut off together, and a one-way cut.
- A mirror's folder deleted and, after its rebuild, another mirror's machine destroyed as a node lost power.

| Storage servers | Transactions | Writers in doubt | Violations |
| --- | --- | --- | --- |
| 1 | 164,308 | 215 | None |
| 3 | 166,924 | 156 | None |

## The comparison with PostgreSQL

At commit `54604a4`, against PostgreSQL 15.18. The isolation specs are PostgreSQL 18's, so `suites` ran against 18.6.

| Command | Result |
| --- | --- |
| `answers --seed 3000 --jobs 8` | 103,374 statements, of which 80.7% returned or changed rows. One differed: `CREATE INDEX IF NOT EXISTS` with a taken name and a missing column. Seeds from 2000, at `7b0aa64`, gave no difference in 101,315. |
| `calls --each 60`, seeds 77 to 79 | 316,620 calls and no difference. 44% got `0A000`, nearly all for PostgreSQL's internal functions, such as `int4pl`. |
| `races --count 4000 --seed 50000` | 3,943 the same, and 56 serializable with the `40001` elsewhere. In one, a try of an advisory lock passed a waiter. Seeds from 40000, at `7b0aa64`, also gave one difference: a child deleted during a wait. |
| `suites`, on one node and on three alike | Hermitage: 19 the same, and one with the `40001` at `COMMIT`. 24 isolation specs: 396 permutations the same, and 99 serializable with the `40001` elsewhere. sqllogictest's `select1` to `select3`: all 5,320 queries. |
| `fuzz --seed 5000 --statements 100000`, with `crates/sql/tests/scripts` | All 102,800 were answered. |
| `greed`, twice | No node stopped or was evicted. The bystander's longest wait was 10.7 s, behind the greedy sessions on its worker. |

[sql.md](../docs/sql.md#differences-from-postgresql) states each of those differences.

At commit `ee0c7ea`, on one node, `positions` found no difference in 49,263 statements, of which 17,867 succeeded. With `--seed 7 --nested 60000`,
at an earlier commit, 7 of 89,228 differed: five mistakes in the select list of `EXISTS` that Baton accepts, and two indexes that it refuses
for a volatile call in a branch that never runs. `regress` lost no connection, and gave no `42601` where PostgreSQL succeeds:

| Of 41,526 regression statements | Count |
| --- | --: |
| Succeed alike | 17,034 |
| Fail alike, of which 6,134 lack a table that was mostly refused earlier | 10,928 |
| Get `0A000` | 12,579 |
| Show a plan, or differ and read the catalog, a random number or a transaction's ID | 764 |
| Differ in another stated way, and are listed in `excused.txt` | 221 |

`timing --rows 1000,200000` at `afb27af`, on a quiet virtual machine with 6 AMD EPYC cores, gave these ratios of Baton's time to
PostgreSQL's: the median over the kinds, and the worst. The command prints every kind.

| Statements | 1,000 accounts | 200,000 accounts |
| --- | --- | --- |
| OLTP reads and locks, writes and transactions, 35 kinds | 1.22, at worst 2.59 (`SELECT $1`) and then 1.77 (insert and delete) | 1.21, at worst 1.81 (keyset page) |
| Reports, 10 kinds | 1.27, at worst 3.26 (anti-join) | 1.19, at worst 3.54 (anti-join) |
| Create and drop a table | 0.70 | 0.66 |
| Add and drop a column | 1.97 | 1.97 |
| Create and drop an index | 1.16 | 0.80 |
| Copy a table and add its primary key | 1.32 | 1.67 |

Every reply waits for one round trip to storage (rule 17), so `SELECT $1` takes about 75 µs. PostgreSQL took 29 µs for it in that
column, and 88 µs in the other.

## The simulator

These runs of fresh seeds are on commit `54604a4`, each spread over many machines, with about 1,160 commits and 6 faults a seed:

| Run | Seeds | Failed |
| --- | --- | --- |
| `--storage-servers 1` | 107,300 | None |
| Half with one server, and half with three mirrors | 106,640 | One |

In that one, a node was frozen until all the storage addresses that it knew had moved. That race is a story in `copies.rs`.
The second run reached 117 of the 118 rare marks. Neither reached `tree-whole-reserve-claimed`.
