# A serializable report's commit held up every notifying payment

**Found by:** the tester of `audits`.

**Cases:** `audits/serializable-report-holds-notifying-payments`

**How it showed:** While a report of 1 GB committed, a payment that notified waited up to 6 s, or got `55P03`.

**Cause:** The report took the lock that orders notifications before it checked its reads, because that check begins by fixing the commit's timestamp, and listeners went by timestamps.

**Fix:** It checks its reads first. Then it takes the lock and a second timestamp, which it stores in a row after its notifications, and by which listeners hear it.
To check only the changed leaves under the lock would not do, since it takes a read of each leaf to know which those are.

**Test:** sql `notifications::a_long_certification_holds_up_no_other_notifying_commit_and_is_heard_after_it`.

**Cost:** One more round trip and one more row for a serializable writer that notifies. That row needs level 2. Until `baton finalize` such a commit takes no turn, as in 0.7.0.
