# `FOR KEY SHARE` showed a balance without its pending additions

**Found by:** tests of reservable columns, by reading.

**How it showed:** At read committed, a transaction added 1,000,000 to a row, and others added 500. Its `SELECT ... FOR KEY SHARE` then gave 492.

**Cause:** That lock waits for no addition, and usually shows the snapshot's row. If the key may have changed since, it shows the newest version, and that was taken
from the cell as it lay. It is enough that the row was once updated under `FOR UPDATE`, and that the snapshot's version has been spilled.

**Fix:** If the cell has additions, `Statement::lock` reads the row like any reader of the latest versions.

**Tests:** sessions `additions::reservable::a_key_sharer_that_finds_a_newer_row_sees_its_pending_additions`, and
`a_key_sharer_sees_its_own_addition_after_its_snapshots_version_has_left_the_cell`.
