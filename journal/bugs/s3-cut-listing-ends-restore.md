# A listing that broke off ended a restore

**Found by:** testing, as a lead.

**Cases:** None but the test.

**How it showed:** A restore or a backup ended at once if the store's connection closed in the middle of a listing.

**Cause:** The library retries a request until the answer begins, and resumes an object's body, but not a listing's.

**Fix:** A listing whose connection fails is asked for again each second, for as long as other requests are.

**Test:** `tests/cli/backup.rs`: `a_listing_that_is_cut_short_is_asked_for_again`.

**Cost:** None.
