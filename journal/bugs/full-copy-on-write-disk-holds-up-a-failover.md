# Open: a full copy-on-write disk holds up a failover

**Found by:** following [a lead](leads-storage.md).

**Cases:** none.

**How it shows:** On a file system such as btrfs that another program keeps full, a dead node is not evicted until there is room.

**Cause:** The new view must be saved, and such a disk takes no write at all, even over a file's own bytes.

**Test:** storage `file_systems::a_life_is_evicted_while_a_copy_on_write_disk_is_kept_full` is expected to fail.
