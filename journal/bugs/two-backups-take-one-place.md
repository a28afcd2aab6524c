# Two backups in one place both reported success

**Found by:** testing.

**Cases:** `reported/two-backups-take-one-place`

**How it showed:** Only one of the two could be restored.

**Cause:** Each found the place empty, and the later manifest overwrote the earlier.

**Fix:** A backup or a new archive writes a claim under its own name, lists all claims, and fails if there is another. A create-only write was not used: some stores ignore the condition, some file systems have no hard links for it, and reading it back takes a right that a backup does not need.

**Test:** `of_two_databases_that_take_one_place_at_once_at_most_one_succeeds` in `crates/backup/tests/backup/writers.rs`.

**Cost:** One upload and two listings. Two that start in the same instant may both be refused.
