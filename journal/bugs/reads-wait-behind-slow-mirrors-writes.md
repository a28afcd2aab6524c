# Open: after a death, reads wait behind the block writes of slow mirrors

**Found by** the simulator's workload `long-logs`, in its first sweep. It has not been shown on real processes.

**Cases:** none.

**How it shows.** A node's writers outrun disks of 200 KiB a second, and it dies. A survivor's read of 100 rows then takes 6 to 10 s or more, though the log fits its reader and the scan ends within 0.1 s.
Four seeds of 400 failed so, all with three mirrors. No answer was wrong.

**Cause.** Partly shown. In the one seed that was traced, the time went to a few waits of 0.3 to 2.7 s, and the longest began with a read's write-back. A read returns a version only once a majority has it.
If the dead node or the background replay has got it onto one mirror, the reader waits for a second, behind all the writes that are queued there. The shorter waits were not explained.

**Fix.** None was tried, for lack of time. Storage could put a block that somebody waits for ahead of its queue.

**Test.** sim `mirrors::a_read_does_not_wait_for_a_slow_mirrors_queue_of_writes`, which is expected to fail. CI does not run `long-logs` until this is fixed.
