# A listener that has long been busy ends with its node

**Found by:** testing.

**Cases:** `v-clients/long-transaction-closes-a-listener`

**How it showed:** A proxied listener had spent two minutes in a block or a wait when its node died. It got `57P01`, though nothing had been sent on its channel.

**Cause:** The proxy heard of its position only at the end of a reply, or while it was idle. So that fell behind the trimming, which has one mark for all channels.

**Fix:** Every 5 s the node repeats a listener's last note with its new position, also while a statement runs.

**Test:** `a_listener_with_nothing_unread_can_move_however_long_it_has_been_busy` in `crates/proxy/tests/proxied/belongings.rs`.

**Cost:** A timer for each proxied session.
