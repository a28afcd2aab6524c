# A `FULL JOIN` in a `LATERAL` kept the old balance after a wait

**Found by.** [The attack on subqueries](../attack-on-subqueries.md), in 1 of 1,000 generated joins. 0.6.0 has it too.

**How it showed.** `a, LATERAL (SELECT x FROM (SELECT id, a.balance - fee AS x FROM g) s FULL JOIN j USING (id) WHERE x > 60) l FOR UPDATE OF a` waited while the balance went from 100 to 50.
It then gave 95, where PostgreSQL computes 45 and drops the row. A write of `x` would have lost the other update.

**Cause.** The re-check keeps a full join's row whole, as if it were one item.

**Fix.** The locked columns that its merged parts read are in `LockTarget::frozen`, so the statement gets `0A000` if one has changed. To compute them again, a re-check would need to know which sides had a row.

**Test.** `a_full_join_is_refused_only_if_a_value_that_it_computes_from_has_changed`.
