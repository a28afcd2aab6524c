# A failed implicit commit dropped the last statement's notices

**Found by:** the audit of 0.9.0. 0.8.0 had it too.

**Cases:** `deferred-error-drops-a-notice`

**How it showed:** A function raised a notice, and a deferred check then failed. The client got only the error.

**Cause:** The error takes the place of that statement's replies, and its notices were among them.

**Fix:** They are sent again before the error, and are confirmed with it.

**Test:** sql `failed_commits::its_notices_still_come`, which failed without the fix.
