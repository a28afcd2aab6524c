# Mirrors that were in sync could not go on after a full disk

**Found by:** an unmerged branch.

**Cases:** none.

**How it showed:** Disks were full for a moment, the power failed, and one disk was replaced. The other two asked for `--trust-folders`.

**Cause:** A full disk ended a mirror's hold on trimmed logs at once, though its next pass would have freed them.

**Fix:** That hold lapses only once the mirror is no longer in sync.

**Test:** `two_mirrors_whose_disks_were_full_for_a_moment_go_on_without_the_third` failed without the fix.

**Cost:** A full mirror keeps those logs for up to 3 s more.
