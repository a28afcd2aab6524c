# A chain went on at a level that had been refused

**Found by.** Tests of the clients and of the fixes to sessions.

**Cases.** `chain-takes-a-refused-level.sql`

**How it showed.** `SET TRANSACTION ISOLATION LEVEL` got `25001`, and `ROLLBACK AND CHAIN` then left serializable for that level.

**Cause.** The modes were changed before they were checked, and stayed so.

**Fix.** A refusal puts them back.

**Test.** `crates/sql/tests/sessions/interruptions.rs`: `a_chain_does_not_take_a_level_that_was_refused`.

**Cost.** None.
