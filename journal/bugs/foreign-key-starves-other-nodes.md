# A client that had locked a parent never got to update it

**Found by:** testing.

**Cases:** `histories/foreign-key-starves-other-nodes`

**How it showed:** Clients inserted an entry and then updated its account. One on another node waited for as long as the rest kept coming.

**Cause:** A waiter that held a lock on the row left no claim, and everybody passed all claims while the row had any lock.

**Fix:** Such a waiter leaves a claim once it is urgent. Nobody passes another node's urgent claim if neither it nor a claim ahead of it has a lock to wait for.

**Test:** `crates/sql/tests/sessions/rechecks/turns.rs`: `a_payer_on_another_node_gets_a_row_that_its_foreign_key_has_locked`.

**Cost:** Such a row now moves between nodes. Not measured.
