# A serializable report's commit held up every notifying payment

**Found by:** testing.

**Cases:** `audits/serializable-report-holds-notifying-payments`

**How it showed:** While a report of 1 GB committed, a payment that notified waited up to 6 s, or got `55P03`.

**Cause:** The report took the lock that orders notifications before it checked its reads, because that check begins by fixing the commit's timestamp, and listeners went by timestamps.

**Fix:** It checks its reads first. Under the lock it checks only the leaves that its cache can't vouch for.
The first fix gave its notifications a second timestamp instead, and so [broke their order](serializable-notification-is-heard-late.md).

**Test:** sql `notifications::a_long_certification_holds_up_no_other_notifying_commit_and_is_heard_after_it`.

**Cost:** One more round trip for a serializable writer that notifies. A report still holds the others up while it reads what its node's cache could not keep.
