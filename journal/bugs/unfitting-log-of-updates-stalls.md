# Hot blocks of a dead log that did not fit each cost a reading of it

**Found by** the tester of the fixes for long logs (`t-log`).

**Cases:** `t-log/unfitting-log-of-updates-stalls`

**How it showed.** A node updates a small table beside a slow disk. Nodes with much less memory join, and it is killed 3 s later, before its log has shrunk to their bound. A read of 200 rows then took 9 to 24 s.
An upgrade onto small nodes with a long log left did the same. The answers were right.

**Cause.** The log does not fit its reader, and every leaf's changes lie all over it. So the [filters](long-log-is-read-for-each-block.md) save nothing.

**Fix.** A hot block's changes take far more memory than the block does. So straight after the scan, the reader picks the blocks whose changes are the most scattered, reads them from
storage, and applies the log to all of them in one more reading. The pages take the place of the copy that it has shed, in up to two thirds of the same allowance.

It keeps a page only if this log has every version from the stored one to its last. Anything else is answered from the log as before, and so is a request that comes before the pages are ready.
No message or format has changed. The case took 1.9 s with a log of 233 MiB, against 24 s at 0.3.0, both at a load average of 100.

An earlier try had the masters rebuild blocks a slice at a time. That took ten readings, and 12 s.

**Test.** cache `long_logs::hot_blocks_of_a_log_that_does_not_fit_do_not_each_cost_a_reading_of_it`, which was an expected failure, and the tests in `crates/recovery/src/hot.rs`.
Random runs reach the pages, and catch the planted bug `hot-page-passes-over-a-gap`.

**Cost.** One more reading of such a log, and a read of each hot block.

**Still open.** Two kinds of hot block still cost a reading of their parts of the log each, so a transaction that needs hundreds can pass 5 s.
- Those that another node has changed since they were stored. Cache `long_logs::hot_blocks_that_two_such_logs_share_do_not_each_cost_a_reading_of_them` shows it, and is expected to fail.
- Those for which the pages have no room. A node of 300 MiB has room for about 4,000.

Not tried: giving the transaction `40001` once such waits add up to seconds. The waiting node would have to be told which of its waits they are.
