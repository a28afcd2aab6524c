# A new disk was not rebuilt after another mirror had moved

**Found by:** testing.

**Cases:** `storage/new-disk-after-a-move`

**How it showed:** It said that both others must be running, and they were.

**Cause:** An empty folder asked only the addresses in its options.

**Fix:** If an answering mirror lists this address as a seat, its other seats are asked too.

**Test:** `a_new_disk_is_rebuilt_with_options_from_before_another_mirror_moved` failed without the fix.

**Cost:** None.
