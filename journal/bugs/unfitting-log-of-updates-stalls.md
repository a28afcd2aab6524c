# Partly fixed: hot blocks of a dead log that did not fit each cost a reading of it

**Found by** tests of the fixes for long logs.

**Cases:** `t-log/unfitting-log-of-updates-stalls`, which is lost, and `memory/shared-hot`.

**How it showed.** A node updates a small table beside a slow disk. Nodes with much less memory join, and it is killed 3 s later, before its log has shrunk to their bound. A read of 200 rows then took 9 to 24 s.
An upgrade onto small nodes with a long log left did the same. The answers were right.

**Cause.** The log does not fit its reader, and every leaf's changes lie all over it. So the [filters](long-log-is-read-for-each-block.md) save nothing.

**Fix.** A hot block's changes take far more memory than the block does. So straight after the scan, the reader picks the blocks whose changes are the most scattered, reads them from
storage, and applies the log to all of them in one more reading. The pages take the place of the copy that it has shed, in up to two thirds of the same allowance.
The case then took 1.9 s with a log of 233 MiB, against 24 s at 0.3.0, both at a load average of 100.

That left out the blocks that another node had changed since they were stored, whose versions no single log has. The reader now rebuilds those in a second reading. Whenever the dead log lacks
a version, it reads on in the logs of all other lives, dead or living. A survivor keeps its log until the block is stored, so that has the version too.

A page is kept only if every version from the stored one to the dead log's last was applied in order. Anything else is answered from the log as before, and so is a request that comes before the pages are ready.
The reader sends the page itself, in a new message between nodes, and the master goes on from the newest page that it gets.

In `memory/shared-hot`, two nodes with 75 MB of log each die together, and a reader of 200 MiB gets both. The read of 200 rows took 43 s at 0.4.0, at a load average of 90. It now took 4.6 to 9.1 s in four runs, at 30 to 40.

An earlier try had the masters rebuild blocks a slice at a time. That took ten readings, and 12 s.

**Test.** cache `long_logs::hot_blocks_of_a_log_that_does_not_fit_do_not_each_cost_a_reading_of_it`, `hot_blocks_that_two_such_logs_share_do_not_each_cost_a_reading_of_them`, which was an expected failure,
and `hot_blocks_that_such_a_log_shares_with_a_survivor_do_not_each_cost_a_reading_of_it`. Random runs reach the pages, and catch the planted bug `hot-page-passes-over-a-gap`.

**Cost.** Up to two more readings of such a log, one of the other logs, and two reads of each hot block.

**A further fix.** A hot block for which the pages had no room still cost a reading of its parts of the log, and a node of 300 MiB has room for about 4,000 pages. The caches have far more.
So the reader now has the masters replay the blocks that it has rebuilt, drops their pages, and rebuilds the next lot in one more reading.
Its tests are `hot_pages_go_to_the_caches_to_make_room_for_more` and `hot_blocks_that_the_reader_has_no_room_for_do_not_each_cost_a_reading_of_the_log`, which was an expected failure.

**Still open.** Those blocks are dirty until they are stored, so the reader stops at half of its cache. Each hot block beyond that costs a reading as before, until the background replay has got to it.
Cache `long_logs::hot_blocks_that_would_fill_a_cache_do_not_each_cost_a_reading_of_the_log` shows it, and is expected to fail.

The pages also take a few readings to make, and requests that come meanwhile compete with those. So `memory/shared-hot` still takes over 5 s on a busy machine. It was not run on an idle one.

Not tried: giving the transaction `40001` once such waits add up to seconds. The waiting node would have to be told which of its waits they are.
