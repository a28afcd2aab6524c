# One base's manifest passed for another's

**Found by:** testing.

**Cases:** `restores/swapped-manifest-is-restored`

**How it showed:** A restore named Tuesday's time and held Monday's data.

**Cause:** A manifest's checksum does not cover the object's name, and nothing compared its ID with the moment's.

**Fix:** A base whose ID is another is damage.

**Test:** `a_manifest_in_the_place_of_another_is_refused` in `crates/backup/tests/backup/writers.rs`.

**Cost:** None.
