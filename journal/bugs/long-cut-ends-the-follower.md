# After a long cut, the follower takes its old session for another follower

**Found by:** a tester of `baton follow`.

**Cases:** `moves/long-cut-ends-the-follower`

**How it showed:** The network to a PostgreSQL source was cut for 125 s while a reply was on its way. A minute after it healed, the follower exited with "another follower of this target is running". The source keeps its log meanwhile.

**Cause:** Read, and not proved by a patch. `reside` in `crates/follow/src/lib.rs` waits 60 s for its own earlier advisory lock, and counts on keepalives to have ended that session. TCP sends none while data is unacknowledged, and its retransmissions are up to 120 s apart.

**Fix:** Open, and not yet tried. The session could set `tcp_user_timeout`, and a follower could end its own earlier session by its process ID.

**Test:** None in CI. The case needs root and `nft`, and takes over three minutes.
