# Erased rows returned in a later backup

**Found by:** testing.

**Cases:** `operator/erased-rows-return-after-restart`

**How it showed:** Storage restarted while a backup held a trimmed log. The next backup copied that log, with rows that `VACUUM FULL` had erased.

**Cause:** Only the lower of a log's trim and its hold was saved.

**Fix:** The control record has the trims too. An epoch or an override takes them back as far as it needs.

**Test:** `a_log_that_only_an_earlier_backup_holds_is_not_offered_to_the_next_after_a_restart` failed without the fix.

**Cost:** Part of format 4.
