# Some ways of freeing a full disk were refused as growth

**Found by:** tests of the fixes for full disks.

**Cases:** `repairs/purge-needs-room`, `repairs/detach-needs-room`

**How it showed:** On a full disk, `53100` came for a `DELETE` within `WITH` that locks its rows, and for one whose foreign key sets null or cascades to a table with a trigger. `DETACH PARTITION` got it too, though not in 0.7.0.

**Cause:** A lock lengthens its row. [Its need](last-room-goes-by-tree.md) was a deletion's only if the outermost command was a `DELETE`, and a foreign key's action had none. A detach counted as any other change of the catalog.

**Fix:** Every plan that deletes rows has that need for its locks. So has all that a foreign key's action does for a deleted row, unless it runs a user's code, which could store any amount. A detach is vital, like the drop that follows it.

**Test:** `a_delete_within_a_query_can_lock_its_rows`, the two `a_delete_can_…` and `partitions_can_be_detached_in_order_to_be_dropped`, in `crates/sql/tests/sessions/last_room.rs`.

**Cost:** More statements can use the ballast's spare half.
