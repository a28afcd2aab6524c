# Open: one rotten block keeps a lagging mirror from voting

**Found by:** tests of disks.

**Cases:** `t-disks/one-rotten-block-stops-a-lagging-mirror`, which fails, and `t-last/sound-copy-is-overwritten`, which any fix must pass too.

**How it showed:** The third mirror had missed one write of a block. If that block rotted on the first and the second's disk was replaced, nothing was served. If it rotted on both,
the third never voted, so the block could not be retired and backups failed.

**Cause:** A mirror that has had a seat stores a lost page only for a block that it has never had, and only once both others have called it damaged.

**Fix:** Tried, and undone before any release. 94b7ae8 had the mirror store a lost page over its older version, if each remaining mirror had a later one that was damaged. Tests of that
change showed that it lost confirmed rows. The later version may never have been confirmed, and the older one with the log then still has every commit, which `--sole-survivor` can
get at. A wait is better than that loss. A right fix has to let the mirror vote and keep its older version.

**Test:** storage `lagging_mirrors::a_lost_block_costs_only_itself_and_its_older_version_is_never_served` is expected to fail. The two others there guard the older version, and
`the_older_version_is_kept_if_the_only_other_mirror_has_a_damaged_later_one` fails with 94b7ae8.
