# A backup's hold counted the journal's padding as log

**Found by:** the review of changed tests, in `the_log_that_a_stalled_archive_holds_…`.

**Cases:** None.

**How it showed:** With small commits, a hold lapsed with far less log than its limit. In the tests' load, a limit of 24 MiB kept 0.8 MB.

**Cause:** `Logs::retention` measured a hold by positions in the journal, where each group of commits fills whole pages of 4 KiB.

**Fix:** From level 2, held segments are compressed once they take three quarters of the limit. A packed file reads as the whole one did, so positions and the control record stay as they were. A hold lapses when its log or its room on disk passes the limit. Counting only the log would have let a stalled backup take thirty times the limit on disk.

The index in memory had an entry for each append, and 4 GiB of small ones would have needed hundreds of MB. For packed segments it now keeps one for each MiB of journal.

**Test:** `a_hold_keeps_as_much_log_as_its_limit_though_commits_are_small` and `a_backlog_is_whole_though_the_power_fails_while_it_is_packed`. The archive's test has its first limit again.

**Cost:** Past 3 GiB of held journal, each further segment is read, compressed and written once. While that lags, a hold may take half as much room again.
