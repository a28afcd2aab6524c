# A burst of notifications closes other channels' listeners

**Found by:** the testers of `replies`, `reported` and `strain`.

**Cases:** `strain/burst-ends-unrelated-listeners`, `reported/others-notifications-end-a-listener`, `replies/others-notifications-close-a-listener`

**How it showed:** One transaction sent 56 MB to a channel that nobody heard, and every listener of the cluster got `57P01`.

**Cause:** `rows::read_lives` reads all new notifications at once, and wants room for eight times their size. `feed_listeners` gives up on all listeners if there is none.

**Fix:** Open. List the transactions, sort them by commit, and stream each. Channels must be judged at delivery, since a `LISTEN` may come meanwhile.

**Test:** Its cases, in `tests/cases`.
