# A `DELETE` of a batch of 3 still deleted 30 rows

**Found by.** The audit of 0.6.0.

**How it showed.** The `EXISTS` over the batch had `LIMIT $1` or a `WITH`, or the `LATERAL` over it read the clock.

**Cause.** [The earlier fix](exists-reruns-locked-limit.md) knew a list of shapes, and these were not on it.

**Fix.** [PostgreSQL's rules](../subquery-rules.md) replace the list.

**Test.** `crates/sql/tests/scripts/query_rescans.sql`, and `baton-compare subqueries`.
