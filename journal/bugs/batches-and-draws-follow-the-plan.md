# In some joins, batches and draws differed from those of PostgreSQL's usual plan

**Found by.** [The attack on subqueries](../attack-on-subqueries.md), among the shapes that the generator leaves out. The first two are fixed, and the third is refused with `0A000`.

**How it showed.**

1. A batch beneath a join within an `EXISTS` or a `NOT EXISTS` was taken after the statement's first writes, and passed over those rows. With `LIMIT 3`, a `DELETE` removed rows 1 to 4, and PostgreSQL 1 to 3.
   Without hash joins PostgreSQL also removed 1 to 4.
2. `a JOIN b ON ..., LATERAL (... WHERE team = a.id LIMIT 1 FOR UPDATE)` took a batch for each joined pair, so a `DELETE` removed 6 rows where PostgreSQL removed 3. PostgreSQL removed the same 6 when it was made to join in the
   written order, and with another `b` it chose that order itself.
3. `u LEFT JOIN LATERAL (SELECT u.id, n FROM (SELECT nextval('s') AS n) s) ON true` drew once, as both do with an inner join. PostgreSQL 15 drew for each `u`, under all five settings of its planner that were tried.

**Cause.** `Materialize` reads its input when a row is first needed (1). The planner may put a volatile `LATERAL` after tables that it doesn't name (2). PostgreSQL computes `u.id` in a placeholder at the scan of `s`,
which makes `s` depend on `u`, and Baton has no placeholders (3).

**Fix.** PostgreSQL's answer to 1 and 2 depends on its plan. Baton's now depends on none, and is that of the plan which takes fewest rows.

| Shape | Set aside, by reading | Chosen |
| --- | --- | --- |
| 1 | Taking the batch first. It would lock, and wait for, rows that nothing needs. | The batch stays lazy, but counts the rows that its statement has written. It holds their locks already, so it gives what it would have given at the start. |
| 2 | Joining the `LATERAL` as early as possible. It would run for rows that a later table throws away, and its locks and a function's writes would stay. | It is joined where that is cheapest, and its rows are kept under the keys of the rows that it names (`planner/lateral.rs`). |
| 3 | Placeholders. | The refusal covers a list above a join too. |

**Test.** The end of `crates/sql/tests/scripts/query_rescans.sql`. Its first statement for each of 1 and 2 had been an expected failure.
