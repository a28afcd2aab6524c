# Dropping a long chain of views overflowed the stack

**Found by:** tests of guards.

**Cases:** `guards/drop-of-view-chain-overflows-stack`

**How it showed:** `DROP VIEW ... CASCADE` under 500 views aborted the node, and a retry aborted the next.

**Cause:** `Dropping::relation` and `remove` called each other for each link. Views that name each other as `regclass` constants never
ended.

**Fix:** Views are gathered by a work list. Other chains, which need a generated column in each link, get `54001` past 16 links.

**Test:** `a_chain_of_dependents_of_any_length_is_dropped_or_refused` in `crates/sql/tests/sessions/migrations.rs`, and the circle in
`crates/sql/tests/scripts/kept_constraints.sql`.

**Cost:** None known. Speed was not measured.
