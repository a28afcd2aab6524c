# An outage of block servers stops proxied sessions that need none

**Found by:** testing.

**Cases:** `outages/outage-strands-proxied-sessions`, `outages/outage-refuses-proxied-commits`

**How it showed:** With a slice away, proxied commits got `40001` while direct ones committed. When a node died too, its idle proxied sessions hung on `SELECT 1` for 30 s, and were reset. That second half is new since bd58edc1, which keeps ended sessions from coming back.

**Cause:** A life's tree of receipts may lie in any slice. `keep_reply` writes to it, and `has_stored_ending` reads it at each resumption.

**Fix:** Receipts, endings, notifications and the catalog lie on the root, by [the rule for system trees](lost-server-stops-every-node.md). That holds from `baton finalize`.

At first, the root of a tree of receipts from before then stayed in its slice until its node restarted. It now moves like that of a fixed tree's side tree. The row that names the tree keeps the old address, so users ask the directory first. To one that is overtaken, a move looks like a drop, which would mean "no receipt". So each looks the tree up once more before it believes that. A dropped tree's root no longer moves.

A second tree for each life was not built, since settling a commit would still have read the first.

**Test:** `proxied_sessions_commit_and_move_while_every_slice_is_away` in `crates/sim/tests/stories`. Beside it, `receipts_that_were_begun_at_the_first_level_need_no_slice_either` failed before the root moved. `each_proxied_commit_counts_once_while_the_receipts_move` catches the planted `moved-receipts-count-as-dropped`, and passed with 200 seeds.

**Cost:** One look-up in the directory for each use of such a tree by another node.
