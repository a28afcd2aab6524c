# An archive had a gap long before storage gave up its log

**Found by:** the comparison of the manual's promises with each other.

**Cases:** None.

**How it showed:** Storage keeps 4 GiB of log for an archive whose store is slow, full or down. Yet the archive had a gap after 384 MiB, or after six minutes.

**Cause:** One loop made a cut and then copied the logs up to it. While three runs waited for the store, it made no cut, and a cut can't be found afterwards. An upload that had failed for 15 minutes also broke the stream, with all the moments that were not recorded.

**Fix:** One task makes the cuts and renews the hold. Another copies up to each cut in turn, over its own connections. The stream's uploads are repeated without limit. Up to a day of cuts wait in memory.

**Test:** backup `archive::an_outage_of_the_store_leaves_no_gap_while_storage_holds_the_log` and `a_store_that_is_full_for_twenty_minutes_leaves_no_gap`.

**Cost:** More connections from an archive to storage, and memory for four cuts a second during an outage.
