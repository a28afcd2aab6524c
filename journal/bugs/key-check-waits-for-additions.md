# A foreign key's check waited for room in a cell full of additions

**Found by:** testing.

**Cases:** `crowds/key-check-waits-for-additions`

**How it showed:** On nine nodes, inserts that referred to a crowded reservable row got `55P03`.

**Cause:** Additions left room for the shared locks of only three nodes.

**Fix:** They leave room for one group of each member, up to an eighth of the cell.

**Test:** `crates/sql/tests/sessions/additions/waits.rs`: `a_cell_full_of_additions_has_room_for_every_nodes_key_checks`.

**Cost:** Each node beyond the third takes 10 bytes from a row's additions.
