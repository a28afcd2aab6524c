# Some proxied sessions end with their node

**Found by:** the list of the manual's promises. It says that proxied sessions go on through restarts and failures, and elsewhere that some don't.

**Cases:** none.

**How it showed:** A session with an advisory lock or a `WITH HOLD` cursor got `57P01` when its node was stopped. A client whose commit had a reply of 45,000 bytes was reset when its node was killed.

**Cause:** A session's lock is held under an ID of its node's life, and a cursor's rows are only on that node. A receipt has room for 40 KiB. [The manual](../../docs/proxy.md#when-a-node-is-lost) lists the rarer kinds.

**Fix:** Open, and not tried. Taking a lock anew on the next node would let another session hold it in between, unknown to the client, so it must pass from one life to the other in a single step.

**Test:** `a_session_with_an_advisory_lock_goes_on_through_a_stop` and the next in `crates/proxy/tests/proxied/belongings.rs`, and `a_commit_gets_its_lost_reply_however_long_that_is` in `failover.rs`, are expected to fail.

**Cost:** None yet.
