# A session left by plan with a void ticket

**Found by:** the tester of the proxy's trunks.

**Cases:** `trunks/slow-renewal-ends-a-planned-move`

**How it showed:** After a change of password, idle sessions got `57P01` when their node was stopped while storage paused for 0.9 s.

**Cause:** A node gave up renewing a ticket after 0.5 s, and let the session go. The proxy took a recalled session away after 250 ms, whether or not its node had answered.

**Fix:** Both limits are gone. A node renews until its drain ends, and the proxy moves a session only on its node's word, or when that node is lost.

**Test:** `a_new_password_ends_no_session_that_leaves_while_storage_is_slow` and `nor_one_that_is_recalled_from_a_node_that_is_slow_to_answer` in `crates/proxy/tests/proxied/strays.rs`.

**Cost:** A session stays on a slow node until that has answered once more.

**Left:** A statement that outlasts the drain is cut off as by the node's death, so its session gets no new ticket.
