# Serializable forgot what a foreign key's check had shown

**Found by:** testing.

**Cases:** `races/serializable-forgets-reads`

**How it showed:** A transaction learned of a child by a `23503` that it caught under a savepoint, and both of a skewed pair committed. A delete that succeeded and was rolled back did the same.

**Cause:** The search for children was not noted as a read.

**Fix:** It is noted apart, and is certified if a rollback to a savepoint gives up the parent's lock. While that is held, the search stays true, so a busy child table causes no needless `40001`.

**Test:** `crates/sql/tests/sessions/rechecks/foreign_keys.rs`: `what_a_check_showed_under_a_savepoint_counts_as_read_at_serializable`.

**Cost:** None expected. Not measured.
