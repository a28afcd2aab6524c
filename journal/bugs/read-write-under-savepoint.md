# `READ WRITE` was accepted under a savepoint, and `replication=false` was refused

**Found by:** tests of sessions and of clients, as leads.

**How it showed:** A read-only transaction could become writable under a savepoint, before its first query. A client that sent
`replication=false` could not log in.

**Cause:** The first was not checked. The second was taken for a setting.

**Fix:** The first gets `25001`. A false `replication` is passed over, and any other gets `0A000`.

**Test:** `nor_can_a_transaction_become_writable_under_one` and `a_client_may_say_that_it_does_not_replicate` in
`crates/sql/tests/sessions/endings.rs`.

**Cost:** None known. Speed was not measured.
