# The rows of a `LATERAL` shared one random value

**Found by.** The audit of 0.6.0.

**How it showed.** 200 users got one code, UUID or `nextval` from a `LATERAL` with an inner `LIMIT`.

**Cause.** The fix for [a batch that was taken again](lateral-reruns-locked-limit.md) shared any limited source whose operators read no outer row. A select list is computed above them, so its references were missed.

**Fix.** A subquery's whole text decides, by [PostgreSQL's rules](../subquery-rules.md).

**Test.** `crates/sql/tests/scripts/query_rescans.sql`, and `baton-compare subqueries`.
