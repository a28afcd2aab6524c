# Some groupings failed while a generated column awaited its check

**Found by:** testing.

**Cases:** `repairs/upgrade-refuses-a-grouping`

**How it showed:** Just after an upgrade from 0.6.0, `SELECT (SELECT ... g) FROM t GROUP BY g` got `42803`.

**Cause:** Until the check, the column's name [stands for its expression](upgrade-leaves-old-generated-values.md). A subquery can take only plain columns from a group. By the code, grouping by a generated primary key doesn't free the other columns either.

**Fix:** The binder remembers which expressions stand for columns. If one is a key of a grouping, subqueries above that read the key's slot in its place, and it counts towards a grouped primary key.

**Test:** sql `upgrade::a_subquery_reads_a_grouped_generated_column_before_its_check`, and the two after it.

**Cost:** None once the column has been checked.
