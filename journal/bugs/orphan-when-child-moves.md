# A child that moved was left without its parent

**Found by:** testing.

**Cases:** `races/orphan-when-child-is-updated`, `histories/orphan-when-child-moves-in-an-index`, `races/orphan-when-child-key-moves`, `histories/orphan-when-child-changes-its-key`

**How it showed:** A parent's delete succeeded and left orphans, if a child's primary key or an indexed column changed meanwhile.

**Cause:** The search for children read the latest versions, leaf by leaf. It missed an entry that moved behind it, and could not follow a row.

**Fix:** It runs at a snapshot that is taken after the parent is locked (`Transaction::fresh_statement`). Parents that were locked before one tick share it, until an action writes over a newer commit.

**Test:** `crates/sql/tests/sessions/rechecks/foreign_keys.rs`: `a_child_whose_key_moves_is_not_left_behind`, `a_cascade_finds_a_child_whose_index_entry_moves_behind_it`.

**Cost:** A statement that deletes a parent or changes its key takes one more tick, and another after each action that followed a newer row. Not measured.
