# One spoiled upload ended a backup

**Found by:** testing.

**Cases:** `operator/s3-failed-request-ends-backup`

**How it showed:** A backup ended at once on `400 RequestTimeout` or `400 BadDigest`.

**Cause:** The library retries no status 400.

**Fix:** An upload that the store calls paused, damaged, short or late is sent again each second, for the same 15 minutes.

**Test:** `a_backup_sends_an_upload_again_that_paused_or_was_damaged`.

**Cost:** None.
