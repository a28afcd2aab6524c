# Two rollbacks left an index entry behind

**Found by:** testing.

**Cases:** `replies/nested-rollback-leaves-an-index-entry`

**How it showed:** Queries by the index got `XX001`, and counted a row twice once its key was used again.

**Cause:** A refused post was made under its own step, but was noted under the current one. The inner rollback dropped the note and kept the entry, so the outer one could not find it.

**Fix:** `Transaction::note_writes` takes the earliest step that a write bears, also for additions that become versions and for restored versions. `baton check` names an index with such an entry, and `REINDEX` mends it.

**Test:** `crates/transactions/tests/transactions/posts.rs`: `but_not_one_to_an_earlier_savepoint_after_that`.

**Cost:** None.
