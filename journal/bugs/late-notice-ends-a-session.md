# A deferred trigger's notice ended a forwarded transaction's session

**Found by:** testing. It is in no release.

**Cases:** `repairs/late-notice-ends-a-session`

**How it showed:** A pipeline with no `COMMIT` was forwarded, and waited for a row. A deferred trigger then raised a notice and an error. The client lost its connection, and got neither. Nothing was stored.

**Cause:** The home [reports such an error itself](second-run-misses-a-row-it-saw.md), after the last tag. The origin expected no notice there, and took the reply for unreadable.

**Fix:** It passes on notices there too.

**Test:** sessions `errands_after_waits::a_deferred_triggers_notice_comes_before_its_error`.

**Cost:** None.
