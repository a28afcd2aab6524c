# A retaken key answered for the snapshot's row

**Found by:** testing.

**Cases:** `races/snapshot-mixes-reinserted-key`, `histories/retaken-key-answers-for-the-old-row`

**How it showed:** At repeatable read, a transaction inserted a key that another had deleted since its snapshot. The old row's index entries then led to the new row.

**Cause:** The insert went on top of the newer delete, and a reader prefers its own version in each tree.

**Fix:** Above read committed, taking a primary or unique key whose row the snapshot still shows gets `40001`. A key that came and went since the snapshot is free. The `races` comparison gives PostgreSQL the same rule by a trigger.

**Test:** `crates/sql/tests/sessions/rechecks/taken_keys.rs`: `a_key_that_the_snapshot_still_shows_cannot_be_taken`.

**Cost:** PostgreSQL lets such a write pass, and shows both rows.
