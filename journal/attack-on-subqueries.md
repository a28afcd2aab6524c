# An attack on the rules for subqueries

A model that had not written [the rules](subquery-rules.md) ran statements on one node, on 0.6.0 and on PostgreSQL 15. Each ran in a transaction, alone or behind another connection's open update.
The answer, the tables afterwards and the rows left unlocked were compared.

## Finds

| Find | Outcome |
| --- | --- |
| [A `FULL JOIN` kept the old balance](bugs/full-join-keeps-old-balance.md) | Refused, if the value has changed |
| [A `LATERAL` `UNION ALL` was always refused](bugs/lateral-union-is-refused.md) | Fixed |
| [Three shapes of batch and draw](bugs/batches-and-draws-follow-the-plan.md) | Two fixed, one refused |
| [Trailing spaces after a change of type](bugs/retype-changes-padding.md) | Open: a check and a partial unique index each took a row that PostgreSQL refused |

## What held

Nothing crashed, so nothing reached the `unreachable!` of `recheck.rs`. These counts are from before the fixes.

| Statements | Runs | Waited in PostgreSQL | Same answer | Same error | Only PostgreSQL refused | Only Baton refused | Differed |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 116 by hand: queues, debits, views, cursors, recursion, writing `WITH` queries, parameters | 464 | 192 | 408 | 16 | 12 | 20 | 8 |
| 23 sources in 10 statements | 687 | 209 | 631 | 12 | 36 | 0 | 8 |
| Random inner, `LEFT`, `RIGHT` and `FULL` joins of laterals and views | 1,000 | 818 | 862 | 137 | 0 | 0 | 1 |

- Of the 20 refusals, 8 were the union's, and 0.6.0 has the other 12.
- In the first row's 8, a `LIMIT 1` above a semi-join with `(... FOR UPDATE)` locked all of that subquery's rows, as in 0.6.0, where PostgreSQL stopped at the first.
- The second row's 8 all join a `UNION ALL` view. PostgreSQL's re-check gave one of its rows in place of others, so that a row came three times. It also doesn't lock that view's rows, and Baton does.

## The generator's exclusions

Thirty-five statements in the excluded shapes ran under up to five settings of PostgreSQL's planner.

| Exclusion in `nest.rs` | Verdict |
| --- | --- |
| A volatile subquery names all joined tables or none | The planner's choice: PostgreSQL gave both answers. But it hides that Baton can delete more rows than the usual plan. |
| Within a query that repeats, it names them all; a volatile condition under a join | The planner's choice. Three statements had two answers there, and Baton gave the usual one. |
| A select list beneath an outer join names the outer row | **Hides a difference.** For a bare column, PostgreSQL drew again under every setting. |
| A deep `NOT EXISTS` | The planner's choice: without hash joins PostgreSQL is as late. It shows with `EXISTS` too, and at a depth of two. |
| A `WITH` is read only as far as needed | Sound, but it too hides the first line's difference. |
| Hashing of an `EXISTS` that is no join; links that prevent merging | Baton matched in the five statements tried. |
| PostgreSQL's re-check of a correlated `WITH` | Not confirmed: two such statements were right in both. |
