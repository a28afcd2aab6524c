# One rotten block kept a lagging mirror from ever voting

**Found by:** the tester of disks.

**Cases:** `t-disks/one-rotten-block-stops-a-lagging-mirror`

**How it showed:** The third mirror had missed one write of a block. If that block rotted on the first and the second's disk was replaced, nothing was served. If it rotted on both,
the third never voted, so the block could not be retired and backups failed.

**Cause:** A mirror stored a lost page only for a block that it had never had, and only once both others had called it damaged.

**Fix:** It also stores one over its older version, if each of the others has a later one that is damaged. No read could be given the older one. A seat that was given up or is being
filled is not asked, since it waits for this mirror. One that is only away is waited for, as it may have the block, or show that the later version was never confirmed.

**Test:** storage `lagging_mirrors::a_lost_block_costs_only_itself_and_its_older_version_is_never_served`, seen to fail without the fix. The other test there guards the wait.
`mirrors::a_block_that_is_damaged_on_two_mirrors_is_served_only_if_the_third_has_its_last_write` now expects the third mirror to report the block too, and to be in sync.

**Cost:** The older version is overwritten. If a disk is lost and the later version on the other had never been confirmed, the older one could in principle have been replayed.
