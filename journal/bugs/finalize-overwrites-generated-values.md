# `baton finalize` overwrote right generated values

**Found by:** testing.

**Cases:** `repairs/upgrade-overwrites-old-fees`

**How it showed:** Under 0.7.0, a fee's function was replaced by one with twice the rate, and old payments kept their fees, as in PostgreSQL. After `baton finalize`, all 20,000 had doubled.

**Cause:** [The upgrade](upgrade-trusts-changed-code.md) took each value that differed from its expression for one that 0.7.0 had computed wrongly.

**Fix:** A column that calls a routine is never computed anew. The catalog keeps neither a routine's earlier bodies nor whether it had any, so only the owner can tell which values are wrong. `baton check` names those that differ. If a unique index reads them, it could take a duplicate, so it refuses new keys until `REINDEX`.

**Test:** sql `rolls::raising_the_level_keeps_the_generated_values_of_a_replaced_function`. Its opposite, `a_value_that_the_last_release_generated_wrongly_is_computed_anew`, is expected to fail. No program can pass both.

**Cost:** A value that a routine computed wrongly under 0.7.0 is served until its owner updates it. A unique key whose routine was replaced needs one `REINDEX`.

**Why nothing can prevent that:** Two databases can have the same bytes, where one's value is a fault of 0.7.0 and the other's is the right result of a body that was later replaced. Running 0.7.0's evaluator would not part them either, since a replaced body can have given just what that gives. Clients have also been told the stored value, so keeping it and naming it is the one choice that destroys nothing.
