# An outage of block servers stops proxied sessions that need none

**Found by:** the tester of `outages`.

**Cases:** `outages/outage-strands-proxied-sessions`, `outages/outage-refuses-proxied-commits`

**How it showed:** With a slice away, proxied commits got `40001` while direct ones committed. When a node died too, its idle proxied sessions hung on `SELECT 1` for 30 s, and were reset. That second half is new since bd58edc1, which keeps ended sessions from coming back. That fix stays, since its bug was worse.

**Cause:** Read: a life's tree of receipts may lie in any slice. `keep_reply` writes to it, and `has_stored_ending` reads it at each resumption.

**Fix:** Open. Keep receipts and endings on the root, as outcomes are.

**Test:** Its cases, in `tests/cases`.
