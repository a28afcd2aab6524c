# Statistics, and plans for values

## Problem

[Every table was taken to be large](queries.md), and an index was used wherever one applied. On 6 million rows, `state = 'settled'` took 35 s where PostgreSQL took 2.2, and a range of accounts over 60 s against 0.2.
A parameter hid a partial index, the prefix of a `LIKE`, and the key in `$1 IS NULL OR id = $1`.

The options below were reasoned through, not measured.

## Where statistics live

| Option | Outcome |
| --- | --- |
| In the table's definition | Rejected. Each sample would raise the schema version, and every prepared payment on every node would be planned again. |
| In a record beside it | Built first, and removed before it ran. Common values and histograms quote rows, and `VACUUM FULL t` promises that no later backup has what was erased from `t`. Keeping that would mean purging the catalog's history each time. |
| The size in a record, and the rest in each node's memory | Chosen. A sample reads at most 400 blocks of each level of a tree, so each node can afford its own. |

## When to sample

Counting writes would add to every payment, and would need a sum over nodes. Instead a node multiplies the fan-outs of the inner blocks that it happens to have cached, which reads nothing.
That misses updates in place, and a load that was not committed when it was sampled. So a sample also expires, soon while the count of rows is still moving and after an hour once it has settled.

A random descent from the root favours the leaves of small subtrees. Drawing each level's sample from all the children of the last level's gives every leaf the same chance.
Distinct values are counted by the leaves that they are in, since a column such as a day fills whole leaves, and counting rows would find no value rare.

## Parameters

| Option | Outcome |
| --- | --- |
| Plan each run with its values written in | Planning costs more than a small query does. |
| Try five times, and then keep one plan, as PostgreSQL does | One plan is wrong for either the rare value or the common one. |
| Record what the planner asked about the values, and keep a plan for each set of answers | Chosen. The values stay parameters, so a plan is right for all that answer alike, by construction. |

The rules on [volatile and locking subqueries](subquery-rules.md) are applied to the tree as written, before any answer is used. They leave a little to the order of joins, so those statements get no statistics at all.
A table under 1,000 rows gets none either: a queue that was sampled while it was nearly empty must not be scanned once it is long.
