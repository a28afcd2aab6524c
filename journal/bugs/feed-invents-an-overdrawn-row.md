# The feed streamed a balance that its CHECK forbids

**Found by:** tests of the change feed, and a check of random histories.

**Cases:** `feed/feed-invents-an-overdrawn-row`, `promised/feed-streams-an-overdraft`

**How it showed:** One transaction took 100 from a reservable balance of 100 and put it back. Another took 50, and committed first. The
stream had 50, -50 and 50, which stops a PostgreSQL that subscribes.

**Cause:** A cell joins a transaction's additions into their sum, so escrow forgot how far they had swung. The feed replays each by itself.

**Fix:** Where the sum turns back, `terms::joined` gives the joined addition a bound of its own, made from the shared bounds and the field's
range. Both callers have an addition at hand that brings those. The format is the same. Not joining additions of both signs would have been
shorter, but a batch of transfers then fills its cell.

**Test:** `additions_of_both_signs_keep_out_one_that_would_overdraw_between_them` in `crates/sql/tests/sessions/feed_losses.rs`. The
simulator's `published` workload now makes such additions, and checks each streamed balance.

**Cost:** Near a bound, an addition waits for a transaction that has swung there. A joined addition is up to two bounds longer for each
column. Rows that 0.9.0 has put in the stream stay, and its nodes join as before during a roll.
