# A backup's hold counts the journal's padding as log

**Found by:** the review of changed tests, in `the_log_that_a_stalled_archive_holds_…`.

**Cases:** None.

**How it showed:** With small commits, a hold lapses with far less log than its limit of 4 GiB, which the manual called "4 GiB of log". By arithmetic, an archive that can't upload then has its gap before its six minutes, from about 2,900 groups of commits a second.

**Cause:** `Logs::retention` measures a hold by positions in the journal, where each group of commits fills whole pages of 4 KiB.

**Fix:** Open. Counting the log's bytes would let a stalled backup take many times the limit on disk, which `stalls.rs` rightly forbids. Keeping both bounds takes a second format, into which held segments are packed.

**Test:** `a_hold_keeps_as_much_log_as_its_limit_though_commits_are_small`, which is expected to fail.
