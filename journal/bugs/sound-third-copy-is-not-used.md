# A block that was damaged on two mirrors failed, though the third had it

**Found by:** tests of disks.

**Cases:** `t-disks/sound-third-copy-is-not-used`

**How it showed:** With the third mirror in sync and sound, a query got `XX001` and a backup failed, until the repair had copied the block.

**Cause:** A round of requests gave up once two mirrors had failed, as a write must, even if the third had yet to answer. A backup also asked for the page from a majority.

**Fix:** A read hears out every mirror that is connected (`Round::until_read`). A backup takes one mirror's page if a majority has recorded no later version.

**Test:** storage `mirrors::readers_and_backups_wait_for_the_only_sound_copy_of_a_block`, seen to fail without the fix.
`a_backup_never_takes_the_only_sound_copy_of_a_block_if_it_is_an_older_one` guards the other side.

**Cost:** If the third mirror's disk hangs, such a read waits for it where it used to fail.
