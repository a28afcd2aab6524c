# A re-check kept what a `LATERAL` had computed from the old row

**Found by.** The audit of 0.6.0.

**How it showed.** From a balance of 100, guarded debits of 60 and 70 both committed. The `LATERAL` locked a batch or read the clock, or a `LEFT JOIN` read a grouped view through it.

**Cause.** The re-check kept any subtree that had something volatile in it, and any optional side in which no table's key showed whether it had matched.

**Fix.** It keeps [the items of `FROM`](../subquery-rules.md) and nothing else, and each optional item has a slot that shows whether it had a row.

**Test.** `crates/sql/tests/sessions/rechecks/laterals.rs`, and `baton-compare subqueries`.
