# Fixed: the background replay read a whole dead log for a few blocks at a time

**Found by** the simulator: seed 939263736488 failed with "stuck starting cold", with the code of 10ecd0f.

**How it showed.** It was slow, not stuck. After a power cut, three dead logs of 0.7 to 1 MB met readers with room for 48 KiB. Clients were served after 4.2 s, but the background
replay took 35.2 s, and the simulator allows 30. Given longer, the run passed every check.

**Cause.** Each slice cost a reading of the whole log, though it had only a few blocks. And since 1cb6596, a slice leaves out blocks with many changes, which are read a ration at a time.
Each such ration also read the whole log, for a slice that nobody was waiting for, and dropped the slice that was at hand.

**Fix.** No slice is read unless it has a waiter's block. A reading for up to 512 blocks takes only the stretches of the log that change them, as a request's does.

With the fix, the seed passes, but takes another course from its first long log on. So it was also run with the fix switched on only at the cold start. The same logs were then replayed in 8.7 s.

**Test.** cache `long_logs::a_slice_of_few_blocks_does_not_cost_a_reading_of_the_whole_log` and `no_slice_is_read_for_blocks_that_it_would_leave_out`. Both failed without the fix.

**Cost.** One pass over the log's list of blocks for each slice. A slice of more than 512 blocks still costs a reading of the whole log.
