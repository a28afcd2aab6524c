# After a long cut, the follower took its old session for another follower

**Found by:** a tester of `baton follow`.

**Cases:** `moves/long-cut-ends-the-follower`

**How it showed:** The network to a PostgreSQL source was cut for 125 s while a reply was on its way. A minute after it healed, the follower exited with "another follower of this target is running". The source keeps its log meanwhile.

**Cause:** `reside` in `crates/follow/src/lib.rs` waits 60 s for its own earlier advisory lock, and counts on keepalives to have ended that session. TCP sends none while data is unacknowledged, and its retransmissions are up to 120 s apart.

**Fix:** The session sets `tcp_user_timeout`, and a follower ends its own earlier session by its process ID.

**Test:** `test_a_session_that_a_cut_has_left_on_the_source_is_no_other_follower` in `tests/clients/test_follow_obstacles.py`, where a relay keeps the source's end open.
