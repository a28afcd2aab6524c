# A burst of notifications closes other channels' listeners

**Found by:** testing.

**Cases:** `strain/burst-ends-unrelated-listeners`, `reported/others-notifications-end-a-listener`, `replies/others-notifications-close-a-listener`, `outages/outage-hides-a-notification`

**How it showed:** One transaction sent 56 MB to a channel that nobody heard, and every listener of the cluster got `57P01`.

**Cause:** `rows::read` gathered all new notifications at once, and wanted room for eight times their size. The feed gave up on all listeners if there was none. It also counted a round that an outage had ended as finished, so a reply could come at once without the notifications that had committed.

**Fix:** The reader lists the transactions, sorts them by commit, and decodes each piece by piece. Channels are judged at delivery, and only an inbox can overflow. A listener that moves reads in the same way. A round goes on after an outage, from where it was.

**Test:** `a_burst_of_notifications_closes_only_a_listener_that_leaves_it_unread` in `crates/sql/tests/no_room.rs`, and `a_round_that_meets_an_outage_has_not_caught_up` in `notifications/feed.rs`.

**Cost:** All but the last 64 KiB of a burst are read once more.
