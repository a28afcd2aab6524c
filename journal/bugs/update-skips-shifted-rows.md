# An update skipped rows whose keys had been shifted

**Found by:** testing.

**Cases:** `histories/update-skips-rows-after-a-shift`

**How it showed:** After a wait for a transaction that added one to every key, an `UPDATE` of six rows changed three.

**Cause:** The statement followed row 1 to key 2 and wrote it. It then found its own version at key 2, and took row 2 for written.

**Fix:** `Attempt::visit` looks at the committed versions below its own, and traces the snapshot's row if that has left. `ON CONFLICT` wants whichever row has the key, and now says so with `Sight::Occupant`.

**Test:** `crates/sql/tests/sessions/rechecks/moved_rows.rs`: `a_write_reaches_every_row_of_a_shifted_list`.

**Cost:** None expected. Not measured.
