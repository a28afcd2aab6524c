# Open: hot blocks of a dead log that does not fit each cost a reading of it

**Found by** the tester of the fixes for long logs (`t-log`).

**Cases:** `t-log/unfitting-log-of-updates-stalls`

**How it shows.** A node updates a small table beside a slow disk. Nodes with much less memory join, and it is killed 3 s later, before its log has shrunk to their bound. A read of 200 rows then takes 9 to 20 s, against 58 s at 18f433c.
An upgrade onto small nodes with a long log left does the same. The answers are right.

**Cause.** The log does not fit its reader, and every leaf's changes lie all over it. So the [filters](long-log-is-read-for-each-block.md) save nothing.

**Tried.** Masters rebuilt as many blocks as they had room for straight after the scan, a slice at a time, and kept the pages as past images. That ended the readings in a simulated test.
The case still took 12 s, at a load average of 170, since the slices themselves need ten readings or more. It also took memory that [survivors are short of](dead-logs-exhaust-survivors.md), so it was not kept.

**Not tried.** Reading a block's stretches newest first, and stopping at its stored version, which would about halve the wait. Choosing a reader that the log fits. Giving the transaction `40001` once such waits add up to seconds.

**Test.** cache `long_logs::hot_blocks_of_a_log_that_does_not_fit_do_not_each_cost_a_reading_of_it`, which is expected to fail.
