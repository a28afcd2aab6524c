# A large delete leaves too little room to truncate many partitions

**Found by:** tests of the fixes for full disks.

**Cases:** `repairs/truncate-of-many-partitions-needs-room`

**How it showed:** On a full disk, after a `DELETE` had been refused as too large, a `TRUNCATE` of 365 partitions with one more index got `53100`. Truncating single partitions worked, and so did dropping the table. In 0.7.0 this `TRUNCATE` works, since deletes get no room at all there.

**Cause:** Until it commits, a `TRUNCATE` needs a new block for each table and index. [Deletes](last-room-goes-by-tree.md) may take all but 4 MiB of the ballast's spare half, and a rollback gives none back.

**Fix:** Open. Storage would have to tell a deletion's reservation from a vital one and keep ballast for each, which changes a message and only moves the limit. To end it, an empty tree must need no block.

**Test:** `a_delete_that_is_too_large_leaves_room_to_truncate_many_partitions`, which is expected to fail.
