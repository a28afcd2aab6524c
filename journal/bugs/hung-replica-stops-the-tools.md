# A hung disk hung `baton check`, and made the sound replicas look behind

**Found by:** testing.

**Cases:** `upkeep/hung-disk-hangs-the-check`, `upkeep/hung-disk-blames-sound-replicas`

**How it showed:** With one server's disk hung for reads too, the check never ended, and all three replicas stayed `catching up, 99%`.

**Cause:** Both gave up on a server only when its connection was lost, and this one still answered from memory.

**Fix:** The check names a server as unchecked once a read has had no answer for 30 s, or 10 minutes if it has the only copy. A replica's state leaves out another that has owed its list of writes for 3 s, if the third answers.

**Test:** storage `a_check_names_a_mirror_whose_disk_hangs_and_ends` and `two_mirrors_are_in_sync_while_the_disk_of_the_third_hangs`.

**Cost:** A replica whose disk retries bad sectors for over 30 s in one step is named, and not checked to its end.
