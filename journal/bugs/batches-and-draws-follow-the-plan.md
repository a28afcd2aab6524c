# In some joins, batches and draws differ from those of PostgreSQL's usual plan

**Found by.** [The attack on subqueries](../attack-on-subqueries.md), among the shapes that the generator leaves out. The first two are open, and the third is now refused with `0A000`.

**How it showed.**

1. A batch beneath a join within an `EXISTS` or a `NOT EXISTS` is taken after the statement's first writes, and passes over those rows. With `LIMIT 3`, a `DELETE` removed rows 1 to 4, and PostgreSQL 1 to 3.
   Each row that goes does meet the condition for the one batch that was taken. Without hash joins PostgreSQL also removed 1 to 4. One such `NOT EXISTS` matched PostgreSQL's usual plan in 0.6.0, and now matches the other.
2. `a JOIN b ON ..., LATERAL (... WHERE team = a.id LIMIT 1 FOR UPDATE)` takes a batch for each joined pair, so a `DELETE` removed 6 rows where PostgreSQL removed 3. PostgreSQL removed the same 6 when it was made to join in the
   written order, and with another `b` it chose that order itself. 0.6.0 is the same.
3. `u LEFT JOIN LATERAL (SELECT u.id, n FROM (SELECT nextval('s') AS n) s) ON true` draws once, as both do with an inner join. PostgreSQL 15 drew for each `u`, under all five settings of its planner that were tried. 0.6.0 is the same.

**Cause.** `Materialize` reads its input when a row is first needed (1). The planner may put a volatile `LATERAL` after tables that it doesn't name (2). PostgreSQL computes `u.id` in a placeholder at the scan of `s`,
which makes `s` depend on `u`, and Baton has no placeholders (3).

**Why they are open.** Taking every batch first would differ from PostgreSQL in `id = 1 OR id IN (batch)`, where it too is late, and would wait for rows that nothing needs. Joining a `LATERAL` as early as possible would differ where
PostgreSQL joins it late, but would never take more rows, and so is the fix to try for 2. A fix for 3 must know whether the column is used, and whether it is a strict function of a column of `s`.

**Test.** Two in `crates/sql/tests/sessions/open_differences.rs`, which are expected to fail. The refusal is in `query_rescans.sql`. It covers a list right above one subquery, and not one above a join.
