# `baton check` said that it had stored a block again, and storage had ignored the write

**Found by:** tests of disks.

**Cases:** `t-disks/check-says-mended-but-is-not`

**How it showed:** The check said of a damaged block that it "has been written again, and no rows were lost". After a clean restart its table gave `XX001`, since the
only sound copy had been in a cache. It took a restart of storage during the check, over 4,096 damaged blocks, or an earlier spell of read errors.

**Cause:** The check [sends the cached page at its stored version](check-mishandles-cached-copies.md). Storage took such a page only if the block was on its list of damage,
and otherwise confirmed the write and dropped it. That list is in memory, and has 4,096 places, which passing errors can fill.

**Fix:** A node's sound page replaces the stored one of the same version, whatever storage knows of it. The two have the same contents (rule 7).

**Test:** storage `damage::a_page_that_is_written_again_replaces_damage_that_the_server_does_not_know_of`, seen to fail without the fix.

**Cost:** A write that is repeated, as after a reconnection, reaches the disk a second time.
