# A full disk refused a delete from a published table

**Found by:** `full_disks_can_be_freed_under_every_workload`, with the `published` workload and seed 18.

**Cases:** none.

**How it showed:** `DELETE` got `53100`, though it is a way out of a full disk.

**Cause:** The rows could have the last room, but their note for the change feed counted as growth.

**Fix:** A note may have the room that its transaction's deletes or drops may. One of 32 KiB or more gets no more than a delete's.

**Test:** That one.

**Cost:** The note of a transaction that deletes may also hold its other changes, and a `DELETE` of no rows counts too.
