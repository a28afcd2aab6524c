# Serializable forgot that an insert had found its key free

**Found by:** testing, once, in a replay of serializable commits on PostgreSQL.

**Cases:** `histories/serializable-forgets-a-free-key`

**How it showed:** Under a savepoint, an upsert found its arbiter's key free and failed with `23505` on another. A second transaction took that key, and read a row that
the first was changing. Both committed, which no serial order explains. An insert or a change of key that succeeded and was rolled back did the same.

**Cause:** A transaction's reads outlast a rollback to a savepoint, but a free key was not among them. Only the insert's lock kept it free, and the rollback gave that up.

**Fix:** A key that was found free is noted apart, like a foreign key's search, and is certified if a rollback to a savepoint gives up its lock.

**Tests:** `crates/sql/tests/sessions/rechecks/taken_keys.rs`: `a_key_that_was_free_under_a_savepoint_counts_as_read_at_serializable`.
`inserts_that_were_rolled_back_fail_no_lone_serializable_transaction` guards against a needless `40001`.

**Cost:** At serializable, each inserted key is noted, within the limit on key ranges. Not measured. A transaction whose rolled-back key another has taken gets `40001`.
