# `FOR KEY SHARE` showed a row that its own condition had added to

**Found by:** [the attack on reservable columns](../attack-on-reservable-columns-and-lines.md).

**How it showed:** A statement skips a row that its own functions have changed. On a reservable column it showed the row.

**Cause:** Only versions counted as the statement's writes, and this one lock leaves additions pending.

**Fix:** A pending addition counts too.

**Test:** `crates/sql/tests/sessions/additions/rules.rs`: `a_key_sharer_skips_a_row_that_its_own_condition_has_added_to`.

**Cost:** None.
