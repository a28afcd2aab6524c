# Two short outages counted as one of ten minutes

**Found by:** tests of the change feed under faults of storage.

**Cases:** `stores/second-short-outage-loses-every-slot`

**How it showed:** A machine with a node and a block server restarted twice, ten minutes apart. The second restart lost every slot at once.

**Cause:** A node counted a stall from its own first failed round until its own next good one, and another node had made the rounds in
between.

**Fix:** A stall counts from the first failure at the present value of `sealed`, and the slots are lost only if the head still has that
value under its lock.

**Test:** `two_short_stalls_ten_minutes_apart_cost_no_slot` in `crates/sql/tests/sessions/feed_losses.rs`.

**Cost:** None known. Speed was not measured.
