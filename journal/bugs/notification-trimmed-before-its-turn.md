# A serializable writer's notifications were trimmed before their turn

**Found by:** testing, by reading. It was never released.

**How it showed:** Only in virtual time. A listener that resumed just as its place was about to be trimmed missed a notification, and was not told.

**Cause:** The trim went by the time of the commit, and listeners go by the later turn. The mark could lie between the two, and so let a listener pass whose place lay there too.

**Fix:** A transaction's rows all stayed until its turn was due. Since [a later fix](serializable-notification-is-heard-late.md), its turn is the time of its commit.

**Test:** transactions `notifications::a_certified_notification_is_kept_for_as_long_as_those_before_it`.

**Cost:** None.
