# An upsert that inserted nothing kept a key locked

**Found by:** testing.

**Cases:** `crowds/skipped-insert-keeps-its-key`

**How it showed:** It lost a race for its second unique key, and another insert of its first then waited for its commit.

**Cause:** It gave a key back by deleting it, which keeps the lock.

**Fix:** It rolls back to a savepoint.

**Test:** `crates/sql/tests/sessions/upserts.rs`: `an_upsert_that_loses_a_race_keeps_no_key`.

**Cost:** A lost race walks the ranges of keys that the row's writes have joined.
