# No node served after an upgrade that had an index to rebuild on a full disk

**Found by:** tests of the operator's tools.

**Cases:** `upgrade-never-serves-on-a-full-disk`

**How it showed:** Each life ended with `53100`, so nobody could log in to make room. No release had the bug.

**Cause:** [The repair of stale indexes](upgrade-leaves-a-wrong-index.md) has to succeed before any node serves, and a rebuild needs new
blocks.

**Fix:** After `53100` the upgrade runs again, and only sets each wrong index aside. No query uses it, and the log asks for `REINDEX`.

**Test:** `an_upgrade_with_no_room_to_rebuild_an_index_sets_it_aside` in `crates/sql/tests/sessions/full_disk.rs`.

**Cost:** Until the `REINDEX`, queries do without the index, and a unique one [takes no new key](one-table-stops-the-upgrade.md).
