# Users' code inside a statement

**The problem.** The executor took shortcuts that only hold while nothing else runs within a statement. A write by key computed its row with the leaf pinned, and might do so twice. A row that the
transaction had written since the statement began was skipped. Inserts went in batches, and index expressions could not wait. Each becomes a wrong answer once a function or a trigger runs there.

## Choices

The options on the right were judged by reading, and not built.

| Question | Chosen | Set aside, and why |
| --- | --- | --- |
| Code before a write | One flag, `Rules::run_ahead`. The writer then locks the row in one visit, runs the code, and writes in a second. | A path of its own for triggers in each of the three writing operators. |
| Whose write a row has | A statement marks the steps during which its code ran, one bit each. | Ranges of steps take 16 bytes a call. A depth in each step would lengthen every cell. |
| Functions in indexes | Computed ahead for the old and the new row, and recalled when the catalog asks. | Inlining one-line SQL functions, which would leave out PL/pgSQL. |
| `AFTER` events | One queue with foreign keys, which nested statements can see. So a child's check follows it when a trigger changes its key. | A second queue, which can't give PostgreSQL's order. |
| Which statements may write | Any that calls a routine, since a stable function may call a volatile one. | Only volatile ones. |

## What the comparisons found

| By | Fault |
| --- | --- |
| `baton-compare code` | A function that ran before a `TRUNCATE` kept its plan after it, and read the old rows. |
| The same | A statement's trigger fired for a cascade, though its `UPDATE OF` had passed over an earlier write of that table. |
| PostgreSQL's regression SQL | A default was not cast to its parameter's type. A NULL row in `FROM` was not a row of NULLs. |
| Statements that count their calls | A volatile condition on one table ran for each joined row. A column's default saw its table empty during the rewrite, which is now refused. |

All 39 permutations of PostgreSQL 15's isolation spec `eval-plan-qual-trigger` matched, on one node and on three.

Two habits of PostgreSQL were not copied. It calls a function beside a set once more when the set ends. And it checks an unchanged foreign key again if the transaction has written the row before.
The second can matter. A `BEFORE` trigger that undoes a cascade's new key leaves an orphan, and PostgreSQL catches that if the row is such a one. `code --seed 328` showed it. So such a row is checked again if its table has a `BEFORE` trigger.

## Cost

The floor is the statement without its trigger. Milliseconds for one statement in an open block, as the range of three alternating runs, at 0b8ccd8e. One node without LTO and PostgreSQL 15 shared a machine whose load was above its 32 cores, so only large ratios count.

| Statement | Baton | PostgreSQL |
| --- | --: | --: |
| Insert 100,000 rows | 50 to 86 | 129 to 224 |
| With an empty `BEFORE` trigger | 373 to 523 | 227 to 325 |
| With an empty `AFTER` trigger | 216 to 230 | 172 to 281 |
| With one that inserts a row | 488 to 859 | 302 to 605 |
| With an index on a function | 572 to 780 | 266 to 384 |
| Insert 20,000, with a trigger that updates one row | 102 to 188 | 3,019 to 4,232 |
| Update 100,000 rows | 276 to 369 | 281 to 390 |
| With an empty `BEFORE` trigger | 839 to 910 | 354 to 625 |
| Sum 100,000 calls | 72 to 107 | 23 to 26 |
| Delete 10,000 parents with a cascade | 157 to 221 | 46 to 69 |
| With an empty `AFTER` trigger | 599 to 938 | 49 to 68 |

None of this has been tuned. The last line has the most room. A search for children takes a new snapshot after any trigger, which is a round trip for each parent. It needs one only if the trigger wrote over a later commit.
