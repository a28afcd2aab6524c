# A locking query with a `LATERAL` `UNION ALL` was refused

**Found by.** [The attack on subqueries](../attack-on-subqueries.md), before any release had it.

**How it showed.** `account a, LATERAL (SELECT ... WHERE account = a.id UNION ALL SELECT ...) FOR UPDATE OF a` got `0A000`, where 0.6.0 and PostgreSQL answer it.

**Cause.** The planner refused the shape, although the union's row is stale only if a value that it reads has changed. Usually it reads only the key.

**Fix.** `LockTarget::frozen` lists the locked columns that reach such a union, through computed values and outer joins too. The lock compares them, and refuses only if one has changed.

**Test.** `a_union_is_refused_only_if_a_value_that_it_reads_has_changed`.
