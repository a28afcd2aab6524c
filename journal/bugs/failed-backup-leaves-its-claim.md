# A backup that failed at its start left its claim

**Found by:** the reading of the fix that added claims.

**Cases:** None.

**How it showed:** The next try found the place not empty.

**Cause:** Nothing removed a claim.

**Fix:** A backup that fails waits for its claim's upload, and then deletes it.

**Test:** backup `writers::a_backup_that_fails_withdraws_its_claim`.

**Cost:** None. Without the right to delete, the claim stays.
