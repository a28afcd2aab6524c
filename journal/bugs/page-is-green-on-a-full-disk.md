# Nothing but a log showed that a disk is full

**Found by:** testing.

**Cases:** `upgrades/page-is-green-on-a-full-disk`

**How it showed:** While inserts got `53100`, the cluster page was green and `baton status` said `in sync`.

**Cause:** No report said that storage refuses new blocks.

**Fix:** Each node reports that, for the page's headline and as `baton_storage_full`. `baton status` asks only storage, whose report keeps its form, so it names only full block servers.

**Test:** `test_a_full_disk_is_named_until_there_is_room`.
