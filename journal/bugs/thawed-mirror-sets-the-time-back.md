# A thawed mirror set the time back

**Found by:** the tester of backups and restarts.

**Cases:** `keeping/thawed-mirror-sets-the-time-back`

**How it showed:** One replica was frozen while commits went on. The others restarted with clocks a minute behind. `clock_timestamp()` was then earlier than 85 of 100 committed entries.

**Cause:** A new life skipped the stored times if any mirror remembered one, however old. A node that was thawed did the same by its own memory, since its mark of having a past outlived its eviction. It also passed its old time on to the restarted mirrors.

**Fix:** A past now belongs to one life. It comes from the stored times, or from a tick in which a majority of the mirrors remembers a time. That majority meets the one that was told the last commit's. Only ticks leave a time with the mirrors, since a fenced life can take none. A node's time also no longer drops when the mirrors' clocks do, if it has not been read of late.

Reading the stored times at every join would have been simpler, but takes those blocks from the nodes that are committing.

**Test:** The story `a_time_that_a_frozen_process_remembers_is_not_taken_for_the_last` freezes a mirror, and a mirror with a node.

**Cost:** A start takes one more tick.
