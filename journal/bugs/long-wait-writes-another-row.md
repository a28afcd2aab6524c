# A prepared write that waited changed a new row with the same key

**Found by:** testing.

**Cases:** `histories/long-wait-writes-another-row`, `races/known-k13-key-taken-again`

**How it showed:** A prepared `UPDATE` waited 3 s for a booking's delete, and then cancelled the new booking that had taken its key.

**Cause:** A dashing pipeline took no snapshot before a wait, however long that was.

**Fix:** It took one after waiting 50 ms, and now [marks its row](key-taken-again.md) before any wait. It goes on dashing.

**Test:** `crates/sql/tests/sessions/rechecks/moved_rows.rs`: `a_pipeline_that_waited_for_a_client_leaves_a_new_row_with_the_same_key_alone`.

**Cost:** That of the mark.
