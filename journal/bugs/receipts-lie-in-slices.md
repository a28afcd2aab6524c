# An outage of block servers stops proxied sessions that need none

**Found by:** the tester of `outages`.

**Cases:** `outages/outage-strands-proxied-sessions`, `outages/outage-refuses-proxied-commits`

**How it showed:** With a slice away, proxied commits got `40001` while direct ones committed. When a node died too, its idle proxied sessions hung on `SELECT 1` for 30 s, and were reset. That second half is new since bd58edc1, which keeps ended sessions from coming back.

**Cause:** A life's tree of receipts may lie in any slice. `keep_reply` writes to it, and `has_stored_ending` reads it at each resumption.

**Fix:** Receipts, endings, notifications and the catalog lie on the root, by [the rule for system trees](lost-server-stops-every-node.md). That holds from `baton finalize`. The top block of a tree of receipts from before then stays in its slice until its node restarts.

**Test:** `proxied_sessions_commit_and_move_while_every_slice_is_away` in `crates/sim/tests/stories`.
