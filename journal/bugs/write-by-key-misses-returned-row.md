# A write by key missed a row that came back to its key

**Found by:** testing.

**Cases:** `histories/update-by-key-lost-after-renumbering`, `races/write-by-key-misses-returned-row`

**How it showed:** An `UPDATE` by key that waited for a renumbering reported no rows, though the row had that key before and after.

**Cause:** `Statement::change` called every moved row absent under `Sight::ByKey`.

**Fix:** It follows the row, waits for whoever has it, and changes it if it ends at the asked key. The snapshot that it took for the wait lasts to the end of the statement.

**Test:** `crates/sql/tests/sessions/rechecks/moved_rows.rs`: `a_write_by_key_reaches_a_row_that_came_back_to_its_key`.

**Cost:** Such a write now also waits for the row's holder at its new key, as in PostgreSQL.
